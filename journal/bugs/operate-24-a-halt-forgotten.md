# operate-24: a node that had broken an invariant started again once its disk had filled and emptied

Found by a tester, by reading.

**How it showed.** In a test, the halt and its reason were gone.

**The cause.** Any failure was put down to a full disk if the disk was full later.

**The fix.** Only a failure of a file or of the store is.

**The test.** `RecoveryTest.aNodeThatHasBrokenAnInvariantStaysHaltedThoughItsDiskFillsAndEmpties`, which fails without the fix.

**The cost.** None.
