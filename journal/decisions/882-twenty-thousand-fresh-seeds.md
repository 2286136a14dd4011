# 882: Twenty thousand fresh seeds

At `d7f7c67d`, the seeds from 3000001 to 3020000 were simulated, at about one processor-second each. **Fourteen failed.** No seed lost a receipt or forked the order.

    ./commons sim --first-seed SEED --seeds 1 --verbose

| Seeds | Long after every fault had healed | At `836434b9` |
|---|---|---|
| 3004557 | **The network stood still for 120 s,** until the run ended. Three of ten nodes had forked, and a restarted honest one waited for its ledger to reach round 78 of its log, while the certificates ended at 77 | Passes |
| 3002342, 3008689, 3019318 | The operators had not got their motions through. In the first, blocks were being made, and one node of five did not answer | The first two fail too |
| 3002972, 3015627 | History was not sealed, or a node lacked its shards | The first passes |
| 3008818 | A node still waited for its shards of five periods | Fails too |
| 3015024 | A node did not keep up, and named nothing that it waited for | |

None of these eight is explained. A seed's run changes with the code, so a pass on the older commit does not show that a bug is new. For the stall, look first at whether nodes that send proved forkers no events still give a restarted node what it needs.

Six more are reported as an action that was refused as already used and never ordered: 3001066, 3005758, 3007209, 3008498, 3014808 and 3016961. In the first, second and fourth, the answer was right: a post had used that number.
The simulator's hoards sign their filler for an account that should not exist, and by all appearances it was a probe's. The other three were not examined.

They were explained later: the stall in [review-1](../bugs/bug-review-1-a-decoy-starves-pulls.md), the motions and history in [k-44](../bugs/bug-k-44-seeds-whose-history-stood-still.md), and the used numbers in [k-103](../bugs/bug-k-103-a-hoard-signs-for-a-probe.md).
