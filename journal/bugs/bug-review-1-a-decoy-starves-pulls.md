# review-1: One liar's decoy stopped all blocks

**Found by** the simulator (seed 3004557 of [882](../decisions/882-twenty-thousand-fresh-seeds.md)), and explained by a reviewer, who showed it on real nodes. A liar forked. One node built on its sound event, and the others got a decoy whose ancestors do not exist.
No block came for 30 s, though the liar was dead. In the seed none ever came again.

| Cause | Fix | Test |
|---|---|---|
| Whoever sends an event is taken to hold what the buffered event in its parent's slot waits for. Across a forked slot that is false, so an honest peer was asked for the decoy's ancestors | Holders are not passed down through a forker's slot. When a fork is proved, all are passed down anew | `EventBufferTest.theAncestorsOfADecoyAreNotAskedOfAPeerThatBuiltOnItsRival` |
| Those pulls failed, and shrank the peer's window to one. A failed pull took that place again at once, while the one pull that would help looked for room at random times | Each peer has a queue, and a failed request goes to its end. Blocks and chunks use the same `Fetcher` | `FetcherTest.aPeerIsAskedForAllThatWaitsBeforeAnythingASecondTime` |
| A node that restarted had forgotten who had forked, and built on their events | Peers show it proofs when they greet it, ahead of the status without which it does not sign | `ForgottenForkerTest` |

Each test fails without its fix. The proofs come from peers, and not from the ledger's convictions, since a fork may not be ordered yet.

**A wrong guess.** With room handed on in turn, it seemed that waiting requests could look for it half as often. `PullBudgetTest` failed: nothing announces a budget that has refilled, so those that wait for one look as often as before.
