# core3-1: On a quiet network, a spent quota never came back

**Found by** a tester of the core, on real nodes. A co-op spent its `posts` quota. A day later its members still could not post, until somebody of another co-op acted.

**Cause.** Releasing sealed history gives the room back, and only a block with a position releases it. The actions that would have taken one were refused for want of that room.

**Fix,** from version 3. While a release is due, the two disk quotas stop no action, at the entry node or in the rules. The action's own block then releases.

Releasing in empty blocks would be simpler, but two reads at one position could then differ.

**Cost.** A co-op can exceed its quota by one block's actions for each release. Room still takes two releases to come back, so after the first action the next may wait for another seal: from 30 s on a young network to three hours.

**Test.** `ArchiveRulesTest.roomComesBackThoughNobodyElseActs`, seen to fail. The tester's script and its control pass. `andWithTheFirstReleaseOfWhatHadTakenIt` shows the wait, and is expected to fail. To end it, the state would have to keep each co-op's bytes for each period.
