# rescue-13: what a node had endorsed by a fast clock released a rescue's locks

Found by a tester, by reading, in the fix of [rescue-3](rescue-3-going-without-a-signer.md).

**How it showed.** Of four nodes, one had its clock a day ahead, and endorsed a liar's plan of that date. With its clock right it endorsed and locked a plan of another restart, which a second node signed.
The liar then showed the two endorsements of tomorrow's plan. They released the lock, and honest nodes signed two restarts, neither of which could get enough signatures without the liar. This was run with the real commands. No receipt is contradicted.

**Cause.** Only the clock kept a node's endorsements in the order of their times.

**Fix.** The data folder keeps what the node has endorsed (`EndorsedPlans`). It endorses no plan if it has endorsed another restart of that epoch with the same or a later date. An endorsement names its epoch, and releases no lock of another.
To refuse every earlier date would be simpler. But then a planner whose clock was once a year ahead could take part in no rescue for a year.

**Test.** `RescuePlansTest.aNodeWhoseClockWasFast...`, which was seen to fail without the fix. It is the first case, up to the endorsement that is now refused.

**Cost.** A file more, and a number more in an endorsement. Until that date such a node can take part only in the same restart, or in a later epoch's. One that has lost its data folder as well counts among the liars.
