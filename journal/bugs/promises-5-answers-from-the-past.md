# promises-5: emptied nodes said `serving`, and answered from the past

Found by the check from outside. It is a twin of [operate-1](operate-1-emptied-nodes-as-witnesses.md).

**How it showed.** Two of four lost their disks while an intact node was slow. They gave true proofs of states long past, one that a member's account did not exist.

**The cause.** An empty peer's height of 0 counted towards the supermajority that sets a starting node's line. A node that has signed a restart has no seat in the old epoch, so its guard did not hold it back either.

**The fix.** Only witnesses count towards that supermajority, and a node without a seat in its own epoch is none.

**The test.** `EmptiedNodesTest.norDoesANodeAnswerFromThePastOnTheirWord`.

**The first case again.** `lab/outside/outside.js run --seed 9040 --nodes 4 --seconds 70 --rate 150 --trial rescue,posts,recall` keeps every promise. On that busy machine it got through one rescue.

**The cost.** That of [operate-1](operate-1-emptied-nodes-as-witnesses.md).
