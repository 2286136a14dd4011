# operate-25: a node that started again in its process held two states at once

Found by a tester, by reading.

**How it showed.** The former ledger was still reachable while the new one loaded. A heap that this overflows was not run.

**The cause.** `Supervisor` kept the closed node until the new one had started.

**The fix.** It keeps only its last status.

**The test.** `RecoveryTest.aNodeThatStartsAgainHasLetGoOfItsFormerLedger`, which fails without the fix.

**The cost.** None.
