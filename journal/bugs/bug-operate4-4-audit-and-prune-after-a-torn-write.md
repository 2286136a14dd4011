# operate4-4: `audit` and `prune` called a torn ledger corrupt

**Found by** a tester of the operators' tools, on a real node's folder, with the torn manifest of storage-5. Both commands failed, though the node then started on that ledger.

**Cause.** Only a start and a rescue cut off unwritten sectors first. By reading, pruning could thus also take the writes after a hole in the log, and a start on a full disk prunes first.

**Fix.** Pruning mends the ledger as a start does. So does every scratch copy, and an audit now always reads such a copy.

**Test.** `DeploymentTest.auditAndPruneTake…`, which failed without the fix.
