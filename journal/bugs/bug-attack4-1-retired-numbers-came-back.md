# attack4-1: Retired account numbers came back, and halted the network

**Found by** a tester who attacked the fix of [operate2-1](bug-operate2-1-lost-actions-hit-other-things.md), on real nodes. That fix caused it.

**Cause.** A retired account has no key, and so looked like a lapsed invitation, which a steward can renew. Each one that then moved gave its co-op back memory that was never charged. Below zero that could not be encoded, and every node halted.

**Fix.** A closed account without a balance cannot be offered.

**Test.** `RenumberedTest.noStewardInvitesAnybodyIntoARetiredNumber`, seen to fail.

**The kind of bug.** Any rule that gave back too much memory, or too much of a co-op's credit ceiling, would have halted every node in the same way. From version 3, `Meter.sum` stops at zero and logs a warning. With assertions on, as in every test, it throws instead, so that the floor hides no mistake. The co-op then has a little more room than it should.

The floor is a rule of version 3 because version 2 sometimes survived a negative sum: an account's next refill set it to zero. That also made the first test pass its action without the fix. Both cases of `MemorySlipTest` were seen to fail.
