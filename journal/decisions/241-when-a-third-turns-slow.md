# 241. When a third turns slow

**The problem.** `sim --scenario slow-third --nodes 300` has p99 2,425 ms at healthy nodes, for a goal of 2,200. Once the slow nodes sit out, waits are under 2 s. The actions of the
first second decide the figure, and a few nodes' events, printed one by one, showed why they wait about three.

- The slow nodes notice after 800 ms, and have by then made one more witness. It arrives just as the next round's witnesses are being made, so the vote on 99 candidates
  splits about evenly. That election takes four rounds instead of two, and holds back two more that are decided.
- Those rounds take 420 to 530 ms. Each step needs all 201 healthy nodes, and they keep to their pace, since it takes two rounds to see that none is to spare.

**The options,** simulated. The 100-node figure pools eight seeds of `--nodes 100 --set eventMillis=107 --peak-seconds 5`; the others are seed 1 at 300 nodes.

| | `slow-third`, healthy p99, at 100 | at 300 | `peak`, p50 / p99 |
|---|---|---|---|
| **as it is** | 2,495 | 2,425 | 695 / 961 |
| notice after 500 ms | 2,315 | 2,439 | |
| take steps at once in a round that has lasted three events (`bc9f087`) | 2,195 | 2,383 | 835 / 1,055 |
| that, and name no late witness once a slow round is endorsed (`88eb544`) | 2,439 | stopped: the same standstill | |
| steps at once after three events, and notice after 500 ms | | 2,157 | |
| the same after three and a half (`8b6091f`) | | 2,049 | 834 / 1,060 |

**The choice: none of them, so the goal is missed.** The last two meet it, but wherever steps were hurried the peak fell from 4.7 rounds a second to 3.7 or 3.8, and stayed there.
The peak is the main job, and a change of pace could not be tried on 300 real nodes.

**Wrong guess:** that a rule for long rounds leaves short ones alone. At best a round is exactly two events. Why hurrying
slows them was not found. A second guess, that it only breaks the lock step in which simulated nodes start, was wrong too: with their starts spread over half a second, and no hurrying, rounds stay at
4.7 a second, though p50 and p99 rise to 759 and 1,058.
