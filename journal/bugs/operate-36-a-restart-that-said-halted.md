# operate-36: a node that started again of itself said that it had halted

Found by the check from outside, once (`--nodes 4 --seed 91243 --seconds 60 --rate 60 --trial last-signers,archive-power,posts`).

**How it showed.** One node was paused, and the other three lost power. The first then logged `HALTED`, told clients `halted`, and served again a second later. Nothing was lost, and no answer was wrong.
But the manual says that `HALTED` means a broken invariant or disk, and that the node stays so.

**Cause.** A voter whose peers have lost blocks that it had skipped starts again from its disk, by design. It stopped its threads by the path that a failure takes.

**Fix.** Such a stop is logged as what it is, the status says `starting`, and no halt is recorded in the data folder. The restart itself is unchanged.

**Test.** `RecoveryTest.aNodeThatStartsAgainOfItselfDoesNotSayThatItHasHalted`, which was seen to fail without the fix.

**The first case again.** That command keeps every promise now, but no node started again in that run, so it shows little.

**Cost.** None.
