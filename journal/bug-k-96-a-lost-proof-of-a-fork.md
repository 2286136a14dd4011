# k-96: The proof of a fork is lost if all who hold it restart

Open. **Found by** reading ([151](151-a-proof-that-outlives-its-epoch.md)). The manual said that this takes a change of epoch. The simulator shows that any restart will do, before the proof is ordered.

**Cause.** A proof is kept only in memory. The forker then keeps its seat until it forks again. No order or receipt depends on that.

**Why it is not mended.** It needs a new kind of record in the event log, which outlives its epoch, and so a new format. That was not begun.
While one honest node stays up, it shows the proof to each that restarts ([review-1](bug-review-1-a-decoy-starves-pulls.md)).

**Test.** `LostProofTest.evenIfAllWhoHoldTheProofRestart`, expected to fail. Without the restart it passes.
