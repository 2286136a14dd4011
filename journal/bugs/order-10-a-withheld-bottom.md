# order-10: a chain whose lowest event came last was admitted beyond its creator's room

Found by a tester, by reading, in the fix of [order-2](order-2-a-hoard-beyond-a-sponsors-means.md).

**How it showed.** In a unit test, a liar's chain waited in the buffer for its lowest event, and was then admitted whole, though the liar had two pledges unconfirmed already.

**The cause.** The room was checked as an event arrived, against admitted events only.

**The fix.** It is checked again as the event is admitted. One that no longer fits needs a sponsor, or is dropped, and pulled again if something needs it.
Counting what waits would have refused honest events at a node that follows blocks, whose whole graph is in the buffer.

**Test.** `AvailabilityTest.alsoIfItsBottomIsKeptBack`, which fails with the mutant `withheld-chains-admitted-whole`.

**Cost.** None that was seen.
