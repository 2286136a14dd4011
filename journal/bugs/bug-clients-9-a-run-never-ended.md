# clients-9: A pay run sent a refused batch without end

**Found by** a tester of the clients, on real nodes. The payer's co-op was over its ceiling. The command ran far past its timeout, and put some 27 refused batches on the ledger.

**Cause.** Both libraries took every refusal but *over budget* for a race with another payer, and relied on their own check to foresee all others.

**Fix.** That list is gone. A refusal stands unless the run has moved on since the batches were chosen.

**Tests.** `RefusedRunTest`, and "a run ends when the ledger refuses its batch".
The tester's script passes, with and without its trigger.
