# operate-7: after a late offer all finished, and the network stayed down

Found by a review. It is mended with [operate-2](operate-2-a-lying-planner.md).

**How it showed.** The late offer had the certificate of a block that the plan had as only decided. All signed, each `finish` said that the restart was certified, and none stored it.

**The cause.** Signing took the ledger past the plan's newest certified block, and `finish` then took itself for a node that was behind.

**The fix.** `finish` counts the ledger's own newest block among the certified ones. It takes the plan's hash, can be repeated, and fails on a node that holds a block which the restart has lost.

**The test.** `RescuePlansTest.anOfferThatComesAfterThePlanKeepsNobodyFromTakingTheRestartIn`.

**The first case again.** On seven real processes the network went on, with all 481 receipts. The test has the late certificates for certain; the script has them by chance.

**The cost.** None of its own.
