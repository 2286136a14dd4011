# clients-27: a statement of a period that was over lacked its last payments

Found by a tester. Twins: clients-10.

**How it showed.** The first node lagged by a few seconds as the period ended. The statement was "proved complete", and a payment was in neither it nor the next.

**Cause.** Whether the period was over was judged by one answer, which may be 30 s old.

**Fix.** In both libraries a period is also over if the device's clock says so. It then needs a proof from after its end, or fails.

**Test.** `BackwardReadsTest.aNodeThatLagsDoesNotCutAStatementShort`; `web/test/old-statement.test.ts`.  Its script on four real nodes now exits with 0.

**Cost.** Such a statement waits for the next block, and fails in a stall or while the device's clock is ahead of the period's end.
