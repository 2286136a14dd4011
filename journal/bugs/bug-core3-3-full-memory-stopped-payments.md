# core3-3: A co-op's full memory stopped a member's payments

**Found by** a tester of the core, on real nodes. After a few refused actions, a member could no longer pay, post, or even free memory.

**Cause.** Each refused action leaves a gap in the signer's numbers. The ninth gap needs a page, and an action waited until the co-op had room for that.

**Fix,** from version 3. Without room, the lowest gap is retired, as it already was for a change of keys, and for an account that has all its pages.

**Cost.** An action that was signed earlier with a number in that gap can no longer be applied, and must be signed again.

**Test.** `QuotasTest.aMemberWhoseCoopHasNoRoomForAPageOfNumbersGoesOnPaying`, seen to fail. The test that demanded the wait now runs under version 2. The tester's script and its control pass.
