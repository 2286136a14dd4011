# rescue-12: an emptied node that lacked one link did not come back

Found by a tester, in the fix of [rescue-7](rescue-7-an-emptied-node-as-its-own-witness.md), which caused it.

**How it showed.** Two nodes only dial out, and so have no link with each other. One of them lost its disk. It caught up, and then waited for "one more peer to say where it stands", for as long as that lasted.
Seen on real processes at 4 and 5 seats, and in the simulator at 6, and at 7 with one more down. No answer was wrong.

**Cause.** A node that has forgotten needed the answers of a supermajority of others, and those come only over its own links.

**Fix.** With one answer fewer, its graph stands in for the last. It takes a round R above all answers, above every event of its own that it has been shown, and not below its floor. Once its graph reaches R + 2, R serves as the highest answer.

**Why that is safe.** Suppose that a supermajority had signed in R + 1 before the node started. Then one had in R too, and no honest peer that has answered was in either. With 3f + 2 or 3f + 3 seats too few are left.
With 3f + 1 just enough are: the node, f liars who have answered, and the f peers who have not, who are then honest. So each of those f has one witness in R + 1, and it descends from the node's own in R.
An event of R + 2 has a supermajority of R + 1 among its ancestors, which is more than have answered. So the graph would hold an event of the node's in R or R + 1, and it holds none.

| Considered | Why not |
|---|---|
| 2f + 1 answers, as the tester argued | It is right, but cures only 5 and 6 seats |
| A signed, fresh answer that a peer passes on | Three more messages, with their limits. An honest peer's event that lacks the node's own is such an answer already |

**Tests.** `EmptiedBehindARouterTest`, at 4 and 5 seats, and at 7 with one down: all three were seen to fail without the fix. `DoubleSignModelTest` now lets the enemy choose the floor, and hide every event of the node's that it can.
It finds no fork, and finds one if the guard is not told of the floor, or of the node's own events, or counts the node itself as in rescue-7. It also finds one if either bound on R is one round too low, and does the counting above for 4 to 300 seats. `DoubleSignGuardTest` has the exact rounds.

**The first case again.** On real processes the emptied node came back, at 4 seats and at 5.

**Cost.** None. No message has changed, and a node that gets all its answers signs as before.
