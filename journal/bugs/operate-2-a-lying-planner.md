# operate-2: a lying planner had honest operators sign receipts away

Found by a review. Its twins are operate-3, operate-5, operate-7 and operate-20, and one design mends them.

**How it showed.** The liar planned without the only honest offer that held the last receipts. The others named that offer with `--without`, as the manual said of one that has grown: 168 of 464 receipts were contradicted.

**The cause.** Nothing in the agreed hash said whose offers a plan was made from, an offer that was named was not read, and a supermajority could sign without the node that knew better. Its refusal looked like a liar's.

**The fix.** A step between `plan` and `sign`, with its argument in [RECOVERY.md](../../docs/ARCHITECTURE.md#why-a-rescue-is-safe). The agreed hash covers the whole plan, with the salted digest of each offer. Every node that takes part *endorses* it with its node key, and
nobody signs a block before all have. An offer that is left out is read all the same, and a plan that it would outrun is refused. Until the first signature a plan is replaced at no cost.

| Considered | Why not |
|---|---|
| A time in each offer | An offer that was made after the stale nodes went down would still pass |
| A nonce in the folder | The liar puts the old one back. The salt that counts is the signer's own, in its data folder |
| Any number of endorsements for one offer | Two nodes could endorse two plans in opposite orders, and sign different ones |
| Passing over left-out offers for a restart that the node has endorsed before | It was built, and the test's drill broke it: a node that went down after the drill endorsed a stale plan |
| Locks and numbered rounds, as in Tendermint | Not at first, since it is yet another step. Locks came with [rescue-3](rescue-3-going-without-a-signer.md) |

**The test.** `RescuePlansTest`: a plan that leaves out an offer, with its certificates or only its events, and one that names the offer and lacks what is in it. Its commands did not exist before; the same attack with the old ones failed on seven processes.

**The first case again.** On seven real processes nobody signed the liar's plan. The node that refused then planned, and all 460 receipts were kept.

**The cost.** A command more for each operator, `--plan` in the place of `--restart`, and new formats in the shared folder. Every node that takes part must endorse, so one that will not costs a new plan without it. Only the planner reads every offer now.

**What rests on the operators.** They alone know whether a node that they go without is really gone, and which seats the network had: if a supermajority of an earlier roster have all lost their disks, and the later seats' offers are hidden
from them, only the list that `endorse` prints shows it. `RescueModelTest` checks the argument.

Two holes that were found by reading are closed too: shares of an ordinary block passing as signatures on a restart (`aPlanThatEndsInAnOrdinaryBlockIsNone`, which fails without the check), and a node signing, after one restart, a plan whose blocks end that epoch otherwise.
