# order-6: in a stall, sponsored forks filled the heap in four minutes. Mended

The stall that this entry leaves open was shown and mended in [620](../decisions/620-one-allowance-against-hoards.md), which replaced sponsors, pledges and their tests.

Found by a review. A twin of [order-2](order-2-a-hoard-beyond-a-sponsors-means.md), which has the design.

**How it showed.** At one node of 300, two liars forked and 97 sponsored the forks. The graph passed 4 GB after 215 s.

**The cause.** Each sponsor had to be allowed whatever an honest one might have built on, and nothing limited that. And an event that came whole kept its own copies of its parents' names.

**The fix.** A sponsor has 512 MiB ÷ seats until its events are pruned, and all that comes from the bottom up has 1.5 GiB. A whole event shares the graph's names. A known forker's events are not checked ahead.
`SponsoredForksFillTheHeapTest`, the first case, passes, and so does `AvailabilityTest.amongThreeHundredPledgesDoNotFillTheHeap`. Both compute the bytes, and do not measure them.

**What is open.** A limit that keeps the heap can refuse an honest node. Each honest node may have built on a pledge of each liar's forks, and each liar can claim as much.
By the table in [SECURITY.md](../../docs/ORDER.md#withheld-events) 16 liars of 300 can so fill the room, and 19 of 100. Up to 40 seats a third cannot. It was three of 300, and any roster of over 31.
`AvailabilityTest.andLeaveRoomForTheNextHonestPeer` shows a full room at one node, and is expected to fail. Nobody has done it to a whole network.

**What was narrowed.** The room is three eighths of the heap, if that is more than 1.5 GiB, so larger heaps end such a stall (`aRestartWithALargerHeapMakesThatRoom`). Then:

| Change | Among 300 | Test in `AvailabilityTest` |
|---|---|---|
| Among over 31 seats a pledge is half as large, and a builder may not spend its names' part on payload | What an honest node builds on for one liar: 1.25 MB to 0.17 | `fifteenLiarsOfThreeHundred...` |
| A taker keeps one copy of each name below its floor. A builder pays for the names that it does not hold, which may be made up | So that figure holds whatever the floors | `norWithParentsThatOnlyTheTakerHasPruned`, `norWithParentsThatAreMadeUp` |
| A peer's own chain has 6 MiB | For each liar: 172 MB to 6 | `aPeersOwnChainHasALimitToo` |

Each of the four failed with its change taken out. The bytes are computed, not measured.

**Cost.** Among 300 a node builds on 27 unconfirmed events of one creator, where it was 55, and on up to 166 KB of its payload, which is 3 s of its link. Beyond that it needs a poll, so an election that stays open for some ten rounds slows them to over 0.4 s.
The argument now assumes that a node's own unconfirmed chain is under 1,800 events. A new kind of note in the log. Up to 31 seats the pledges are as they were.
At 100 simulated nodes, with a third of the peak for 6 s, no tip was passed over in `slow-third`, `hot-node`, `return`, `stall` or `liars`. No whole network was run at 300.

**Why no more.** Until others answer, a node cannot tell a liar's event from an honest one. So each of 201 honest nodes can be made to build on a few of each of 99 liars', and all must take all of those.

| Considered | Why not |
|---|---|
| Confirming an event as soon as a supermajority has built on it, and a smaller pledge | Built and measured at 100 nodes: six events were as quick as 113, and one event gave a p50 of 9.8 s for 0.48. But what is listed in a stall keeps its room until it is pruned, so a few stalls would use up six. By arithmetic twelve would raise the 15 to 22. Not kept |
| The least pledge there can be: one event with its payload, 36 KB | Not built. By the same table a third still make over 4 GB, for a room of 1.6, and a pledge of one event is the p50 of 9.8 s above |
| Payloads and names on a disk | Not built. The graph's 3.4 KB for each event stay, which is over 4 GB for a third. And all is ordered in the end, in one block of gigabytes, unless the ordering rule drops forks' payloads |
| Whole branches on a disk | Not built. The order walks all of them, and 34 GB take over 20 minutes on the link |
| Dropping a proved forker's events that no honest node built on | A node cannot tell who is honest, and what honest nodes did build on is alone twice the room |
| One limit for all that a node builds on, whoever made it | Liars would fill it, and keep the node off its honest peers |

A whole fix seems to need what certified graphs do: that nobody builds on an event before a supermajority holds it. That adds a round trip to every step.
