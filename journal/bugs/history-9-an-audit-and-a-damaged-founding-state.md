# history-9: `audit` failed a node that had mended itself, if the damaged file came from the founding state

Found by a tester.

**How it showed.** One byte of the ledger was damaged. The node fetched everything anew, and served. `audit` then failed for good, with a checksum in a file that was gone.

**Cause.** The ledger shares files with the founding state, so that was damaged too. The audit runs the blocks again from it.

**Fix.** The audit says that the founding state is damaged and should be put back, and checks the ledger without it.

**Test.** `DeploymentTest.anAuditNamesADamagedFoundingStateAndChecksTheLedgerWithoutIt`, which was seen to fail before.

**Rerun.** The tester's script exits with 0.

**Cost.** None.
