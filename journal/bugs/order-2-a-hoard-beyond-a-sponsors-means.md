# order-2: one liar of four stopped the network for good, with 700 empty events

Found by a review. Its twins are [order-5](order-5-a-hoard-larger-than-the-buffer.md), which is fixed with it, and [order-6](order-6-sponsored-forks-fill-the-heap.md), which stays open in large rosters.

**How it showed.** A liar wrote one chain for node 0 and another for nodes 1 and 2, had node 0 build on its branch, and left. No round ended again, and a restart did not help. Five of sixteen did the same by sponsoring each other.

**The cause.** A node could build on more than its peers would ever take from it. They paid for the branch from its budget as a sponsor, which halves with every 35 events until a round is decided, and none could be without it.

**The fix.** One rule for both ends, with its argument in [SECURITY.md](../../docs/ORDER.md#withheld-events). `Availability` lets a node build on one *pledge* of each creator's events, and on more only once a supermajority backs them.
`AncestorSync` takes just that from a peer, from the bottom up, when a round is stuck. The pulls and budgets stay as the quick way, but progress no longer depends on them, so a sponsor now has a fixed share of memory,
and a creator stops paying for itself at two pledges that nobody has confirmed.

| Considered | Why not |
|---|---|
| Pass over a long chain that nobody has built on | A second liar builds on it first |
| A larger budget or buffer for a sponsor | A node admits what each liar sponsors, so the next needs a third of the roster times as much, and so on. No constant is enough |
| A limit on the creator, with confirmation only by building | Two honest nodes with a full pledge of different forks could never build on each other. The confirmation must go outside the graph |
| Taking whatever more nodes *hold* than can be lying | With the liars' word, the junk on any one honest node goes to all. Hence the two steps, holding and backing |
| Giving a pledge's room back once it is confirmed | A liar has its junk confirmed, and pledges again, without end. So both ends keep it until it is pruned |
| Charging the pledge as events are admitted | A dead end that nobody builds on would keep a node off its honest peers' tips |
| Counting a node's own empty events | A full pledge would then keep it from making the event that ends the stall |

**Tests.** `OneLiarsHoardTest`, `HoardBeyondASponsorsMeansTest`; `RivalHoardsTest`, where the honest nodes must confirm each other's tips, also through a loss of power; `AvailabilityTest` for each clause of the rule.
The mutants `hoards-built-on`, `pledges-without-a-limit` and `tips-never-confirmed` take clauses away. The random seeds now draw `Hoards`.
With the rule, the way from the bottom up and the sponsors' shares taken out, those three fail, and so do `HoardLargerThanTheBufferTest` and `SponsoredForksFillTheHeapTest`.
But since [order-3](order-3-costly-items.md) a hoard of many small items is refused for that alone, so `andSoIsAHeavyOne` and `theNetworkGoesOn` no longer do. A case with long items stands beside each, and does.
The same holds for `FewLiarsManyHoardsTest`. Its `alsoIfTheItemsAreFewAndLong` passes in 77 s, and with those three taken out it fails, after 21 minutes, with 138 requests unanswered.

**Reruns.** The script that showed it on four real processes now has a receipt after the liar has gone. 1,000 seeds with hoards pass.

**Cost.** Four new messages between peers, which are sent only in an overdue round. A hoard still stops the rounds for some seconds, and for as long as it takes to move at a peer's share of the link.
A creator can have at most a pledge of payload unordered, which is 3 s of the target link.
Of the scenarios' figures, one moved by more than 12%: `fork-bomb` without suspension sends 41 Mbit/s for 36. Three planted bugs were no longer caught, since the way from the bottom up made up for them; their tests now also demand that it was not needed.
