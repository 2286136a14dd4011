# archive-1: a flipped bit in a young archive's genesis kept it from starting

**Found by** a tester of the core, with the trial `archives`.

**Cause.** An archive knows its network from its progress, which has a checksum. Before it has saved any, it goes by the genesis, and a damaged one is another network's.

**Fix.** An archive that holds no history yet has nothing to lose, so its genesis is replaced.

**Test.** `ArchiveFaultsTest.anArchiveThatHoldsNothingYet…`, which failed without the fix. The trial was not run again.
