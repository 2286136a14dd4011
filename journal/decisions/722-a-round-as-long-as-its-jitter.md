# 722. A round as long as its jitter

**The problem.** On 300 real nodes 23 to 30% of the elections were late. A round was as long as the quickest round trips suggested. When events take longer, each node steps the moment that it has a bare supermajority,
and a third of them miss the lowest ticket.

**A model** of 100 seats, with the real rule and delays at senders and receivers: from an action's arrival to its certificate, p50 / p99 in ms, over 2,500 rounds.

| Policy | Little jitter | Some | Much |
|---|---|---|---|
| A beat of 80 | **407** / 555 | 527 / 950 | 656 / 1,203 |
| 100 | 467 / **516** | **490 / 639** | 659 / 1,214 |
| 120 | 537 / 596 | 554 / 704 | 629 / 1,034 |
| 140 | 607 / 675 | 622 / 744 | 663 / **944** |
| 80, and up to 25 more for half of the spare sources | 413 / 846 | 494 / 957 | 640 / 1,118 |
| the same, but low tickets do not wait | 425 / 589 | 490 / 870 | 645 / 927 |
| 80, and up to 30 more to become firm | 405 / 568 | 509 / 995 | 620 / 1,229 |
| 80, and no ticket in a late event | 406 / 554 | 501 / 928 | 630 / 1,143 |

No trick does much better than the right length, which is about 1.35 times the time in which a supermajority's events come. A node that waits by itself only makes its own event late.

**The design.** Each node measures when the last event came that took at most 1.5 times as long as a supermajority's, and tells that in its echoes. All go by the middle third of those.
The factor is larger than the model's because a round's start is seen late. The replica's own load goes into the same figure, so the rule that a busy node is a little late went.
So does half of the certificates' lag: on real nodes, rounds went on at eight a second while the 201st ledger was 42 behind.

| Simulated, one seed, the library; p50 / p99 and late elections | Before | Factor 1.4 | 1.6 to 1.65 |
|---|---|---|---|
| `peak`, 100 quiet nodes | 500 / 655, 3% | 489 / 668, 7% | 494 / 651, 0% |
| 100 busy ones, with the costs of [720](720-a-simulator-that-waits-for-cores.md) | 680 / 1,098, 12% | 672 / 1,049, 7% | 729 / 1,106, 2% |
| 300 of those | 1,008 / 1,499, 24% | | 991 / 1,417, 2% |

So the gain is a quarter of the model's: on busy hosts the slowest waits are stalls of the entry node.

| `slow-third`, 100 quiet nodes; each row adds to the one before | p50 / p99 | p99 at healthy nodes | Declined |
|---|---|---|---|
| Before | 860 / 1,524 | 1,253 | 8,000 |
| The new beat, and [721](721-a-release-rate-without-memory.md) | 893 / 1,548 | | 11,700 |
| Step at once when all who are left have been heard | 872 / 1,573 | 1,417 | 14,900 |
| Declining costs only part of the credit | 864 / 1,556 | 1,376 | 13,300 |
| An event's room grows while its round lasts | 844 / 1,516 | 1,122 | 6,000 |

The rest of that p99 is the client's: 300 ms and more until it leaves a slow node.

**What failed.**

- *Forwarding a round's first actions and keeping its last,* which would reach a forwardee too late. The runs of the second table had it. It saved 5 ms of the mean wait for an event, and forwarded a quarter more. Removed.
- *Arrivals alone,* without the floor of 0.83 round trips. Among four and seven seats the far ones were left out for good, and `AncientParentTest` and `QuietNetworkTest` failed. The floor is back, and the early step is only for when no seat is spare.

**Not built.**

- *Applying a step early.* A supermajority of like first votes settles the judge unless somebody forks. That would hide the applying, 25 to 90 ms, but a ledger would have to undo a block.
- *Pushing before the sync,* for 4 to 12 ms a step. A node would have to give up its next round after a loss of power, and if over a third lose it together, that round never ends.
