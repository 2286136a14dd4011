# 820. Applying before the decision

**The problem.** On 300 real nodes at the peak the median wait was 766 ms ([780](780-three-hundred-real-nodes-again.md)). The least is by arithmetic, from the sites' round trips: a supermajority is 54 ms away on average, and the farthest site 80.

| Stage, ms | Real median | Least | The rest is |
|---|---|---|---|
| Until an event carries it | 77 | 32, half of the shortest round and some forwarding | A round of 112. The three busiest nodes had 96 to 105, since they forward |
| Ordering | 457 | 216, four trips | Three whole rounds, and 85 until a supermajority's next events have come. Roughly 15% miss their first judge, or meet a late election |
| Applying | 52 | 0 | Nothing else went on meanwhile |
| Certifying | 95 | 54 | The 201st ledger, and the collector's hop |
| Answering | 17 | 0 | The certificate waited for the ledger's thread, which had just begun the next block |

A shorter round costs every node processor time, and gains little ([821](821-tickets-that-arrive-in-time.md)). Applying earlier costs none, and shortens the last three rows.

**The design.** Like votes of a supermajority are the majority of any event's sources. So unless somebody forks, they settle the judge a round before it is decided. `HostileNetworkTest` holds that.
The ledger then makes the block, and keeps it apart. The decided round is applied as before, and the ledger takes its block up if the events and the time are the same. Otherwise it undoes it.
So the certifier, the shares and the argument for P1 are as they were, and all that is new for safety is the undoing. Most of its logs were there already, for readers.

It waits until all but a thirty-second of the items are vouched for. Earlier, every node would check what a third of them are checking.
It stops once a fork is proved, so liars cannot have blocks made twice for long. So that the undoing is tried, simulated ledgers are misled at one block in eleven.

| Option | Gain | |
|---|---|---|
| Only when no fork could change the result | None: that takes 299 like votes of 300 | no |
| Start again from the disk after a wrong forecast | No undoing to write. But forkers could restart 99 honest nodes at once | no |
| Also send the share with the node's own firm event | By arithmetic 25 to 45 ms more, since the vouches come no sooner. A share would then be a vote, and a node might sign two blocks of a height | no |
| **Make the block, and sign it after the decision** | Below | built |

| `peak` for 8 s, 100 simulated nodes on busy hosts, the library, one seed | Before | This alone |
|---|---|---|
| p50 / p99 | 627 / 983 | 573 / 971 |
| Mean of applying, certifying, answering | 37, 80, 12 | 10, 79, 6 |
| Blocks made ahead | | 88%; on quiet hosts, all |
| The median node's cores | 1.13 | 1.15 |

**Left.** An undone block's pages of trees stay in memory until the next start, about a megabyte at the peak. Sending shares straight to the busiest nodes would save them the collector's hop, by arithmetic 5 ms of the median.

## Nearer forwardees

A batch went to the best of eight peers, of which none is at the same site one time in three. And a peer's whole upload counted as delay, though the farthest get an event first.
At 100 quiet simulated nodes, where 29% of the actions are forwarded, the mean wait for an event was 54 ms. With 32 candidates it was 52, and with half of the upload counted too, 50.
