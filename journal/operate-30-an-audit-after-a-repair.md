# operate-30: `audit` failed a node that had mended itself, if the damaged file came from the founding state

Found by a tester.

**How it showed.** It exited with 1, and named a file in its own scratch folder.

**The cause.** The ledger takes the founding files in as links, so its damage is theirs, and stays when the ledger is fetched anew.

**The fix.** The audit says that the founding state is damaged and should be put back, and goes on without it. It says, as ever, how many blocks it could not run again.

**The test.** `RescuePlansTest.theAuditOfAMendedLedgerDoesWithoutADamagedFoundingState`, which fails without the fix.

**The cost.** None.
