# rescue-4: all signed a restart that could never be certified, if the last blocks replaced a key

Found by a tester, by reading.

**How it showed.** Of four nodes one is gone, and no ledger has the block that gives another new keys, but the logs decide it. All three sign, and every `finish` says "block 20 lacks signatures". They can sign no other restart.

**The cause.** The plan ended two epochs, and only the first one's roster endorsed it. The second's nodes were counted by their ids, though the restart needed keys that they had not signed with.

**The fix.** A plan ends one epoch. If a decided block does that, it takes the restart's place, and `finish` says to begin again, with the new roster. Nobody counts as new after such a plan, and a node that has run beyond that block
may still sign it. Where a liar shows an epoch's certified end and keeps its blocks, a plan can still hold blocks of two epochs, and `endorse` now counts keys for them; that check has no test.

**The test.** `RescuePlansTest.aChangeOfRosterInTheLastBlocksIsCertifiedFirstAndTheNewRosterRescuedThen`, which failed as above without the fix. It is the first case.

**The cost.** Two rescues in that case.
