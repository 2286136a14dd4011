# k-96: The proof of a fork was lost if all who held it restarted

**Found by** reading ([151](../decisions/151-a-proof-that-outlives-its-epoch.md)). The manual said that this takes a change of epoch. The simulator showed that any restart will do, before the proof is ordered.

**Cause.** A proof was kept only in memory. The forker then kept its seat until it forked again. No order or receipt depended on that.

**Fix.** A node syncs each proof to its event log, and offers it for ordering again after a start. Every new segment begins with the proofs, since the accusers take turns and many rounds can be trimmed meanwhile.
A proof is kept through its epoch and the next. Its signatures are checked again against the present roster, because a proof that did not hold would count as a forgery by this node.

**Tests.** `LostProofTest.evenIfAllWhoHoldTheProofRestart` was expected to fail, and passes. `EventLogTest` has the trimming. A restart across the change of epoch has no test of its own.

**Cost.** The log has one more kind of record, which is written only once somebody has forked. Old logs open unchanged. An older release takes a log with that record for damaged, sets it aside, and comes back as after a restored disk.
