# rescue-5: late events of an epoch that a restart had ended broke the next rescue

Found by a tester, by reading.

**How it showed.** A restart is certified, and only one node has finished. The operators begin again, and a late offer's events decide more than the restart saved. `plan` fails: "this node's block 3 is not the certified one".

**The cause.** `LastBlocks` applied every round that the events decided, also at the height of a certified restart.

**The fix.** It stops before a certified restart, which it knows by the running hash of the events that has not moved.

**The test.** `RescuePlansTest.eventsThatDecideMoreThanACertifiedRestartKeepNobodyFromTheNextRescue`, which failed as above without the fix. It is the first case.

**The cost.** None.
