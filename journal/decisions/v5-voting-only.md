# Voting only

**The problem.** On 300 real nodes receipts froze for 6 to 7 s when 99 were killed. Nodes on throttled hosts had fallen out of the graph at the healthy peak, and were [suddenly needed](v4-a-starved-node-is-needed.md).
Coming back takes seconds, so they must not leave. A model that reviewed the design proposed one state in which such a node only votes and countersigns.

## The state

`VotingOnly` chooses a `Mode` in each sweep, from the signs that `Starvation` reads.

| | |
|---|---|
| It begins | when the replica's thread has been over 85% busy for 0.5 s, **and** the node's events are a round and 200 ms behind the median, or it sits out, or its graph is below its peers' certificates |
| But not | before the node has served, among fewer than 13 seats, or while 50 of 300 linked peers lag or are in it. If more have begun at once, all but those that are still late end it |
| It sheds | clients (some 35 requests a second are relayed, and the rest are told `not-ready`), peers' batches, the cache of seen items, head starts, answers to inventories, old events, blocks and state for peers, and nearly all coding |
| Its ledger | rests while the node is late, replays certified blocks while it is behind, and executes once it is level, or when a block has had no majority for a second. It takes a snapshot only after 10 s with time to spare, 30 s if no seat is spare, or four minutes in all |
| It ends | after 2 s with a level ledger and a thread under 65%. Each relapse doubles that, up to 10 s |

Actions that the node had taken are forwarded as before. Their clients' receipts come by the hedges that a lagging node already had. Peers offer no batches for 5 s to one that declines and carries nothing.
A node tells its peers by wishing for rounds of 10 s in its shares, which every release cuts to the longest allowed. So no message has a new form.

**Safety is untouched.** A mode only decides when the certifier gives the ledger a round or a block. The guard against signing twice, `BlockSigner` (C2) and `Countersigner` (C3) do not read it, so a majority still executes each block.
A round that is executed after all has its signatures checked then. A fetched block is checked as ever. Rounds are let go only once peers have certified them, within the room that `VoteFirst` had.
The node is not current while in the state, so it answers nothing from its own ledger, and what it relays must be at least as new as that. Liars can feign level ledgers and withhold shares, which costs one wait of a second.
They can also claim to be in the state, which keeps honest nodes out of it.

With the mode forced at random on two thirds of the seats, by a patch, random seeds broke no promise: 100 of the first form, of which 60 entered the state, and 100 of the last, of which 51 did.

## What it gains

**Simulated:** `freezes.json` with a peak of 17 s and 8 s down, `--nodes 61 --hosts shared --client library`. A patch switched the parts off.

| | Seed | p50 / p99, ms | Thousands of receipts in each second from the kill |
|---|---|---|---|
| Neither the state nor the wait before pulls | 1 | 1,409 / 6,128 | 14, 0, 0, 17, 42 |
| | 3 | 991 / 5,276 | 7, 0, 8, 18, 56 |
| The wait alone, some commits earlier. Neither had 1,442 / 8,978 then, and the same three empty seconds | 1 | | 10, 0, 0, 0, 4, 14 |
| Both | 1 | 958 / 1,556 | 13, 50, 39, 40 |
| | 3 | 926 / 1,614 | 13, 50, 41, 40 |
| Both, with the bound on their number | 1 | 979 / 1,720 | 13, 43, 44, 42 |
| | 3 | 967 / 1,638 | 13, 50, 41, 37 |

Two of the 61 were in the state, both on the worst host. **The wait before pulls:** a starved node pulled 500 events a second, nearly all, although they stood in its own queue. It now waits as long as its echoes do, up to 400 ms.
In the first form that took one node's pulls from 2,400 to 200 in seven seconds, and kept it in the graph. Taking the inputs in the order of their arrival, in place of by turns, gained nothing more (p99 1,483 for 1,425).

**One real node among played peers,** all on four cores, so that the peers made only six to eight rounds a second. One run each, on a busy machine. The later builds have the other changes of that day too.

| `ReturnBenchmark needed.json` | Before | After | |
|---|---|---|---|
| `--stolen 0.6` | 519 ms without a block | 466 ms | Before the kill it had made events in 36 of 132 rounds, and with the state in 97 of 154. So it still missed some, and a lag of under three rounds was not shown |
| `--stolen 0.8` | 5.9 s | 2.2 s, first form | It fell out with the state too: admitting events alone takes more than 0.2 of a core |

## The first form lost, on 300 real nodes

`2c98a09c6` also began the state when a ledger lagged its peers', or kept countersigning with no seat to spare. Its ledger rested whenever the thread was over 65% busy, never executed while a majority did, and fetched one to six blocks at a time.
It could begin while any 164 ledgers were level. The simulator liked it. Real, with 15 machines throttled to between 0.53 and 0.38, and a dearer collector in the new build:

| | Before | The first form, with that day's other changes |
|---|---|---|
| p50 / p99 up to second 82, ms | 1,909 / 7,766 | 1,770 / 6,849 |
| Making events just before the kill | 281 | 293 |
| Serving then, and with 201 up | 295; 196 | 216; 153 to 166 |
| Certifying at the healthy peak, ms | 110 to 150 | 210 to 280 |

- **A quarter of all nodes were voting only,** and 30 were throttled. Cold nodes on good hosts began it, and with so few blocks at a time never caught up. A real ledger replayed at 500 to 600 ms a second of its applier, and executed at 330.
  I had taken replaying for the cheaper. A node that did return began again within seconds, since its first blocks were countersigned.
- **Executors were what ran short.** In a whole run with colder nodes, no certificate came for 3 s when 60 were paused, and the p99 was 10.7 s.
- **The kill still froze receipts for 5 s, for one node.** It was 16 to 23 rounds behind although its ledger rested. It went on coding history at up to 0.37 core, since a ledger that stands still looked like a calm.

So a level ledger now executes, lag alone is no reason, and coding yields. A model that tested 13 real nodes on three cores then found 6 to 10 of them in the state: those with level ledgers were not counted. Hence the wish. On a rerun with longer rounds, at most three were.

## What is left

- **A thread that gets under about a quarter of a core still falls out,** with all else shed. Only a cheaper event, or slower rounds for all, would help it.
  `StarvedThreadTest` shows it among 13 simulated nodes, and is expected to fail. With half a core for all its threads, of which the host keeps a third, the node is 26 rounds behind, and the third second after the kill has no receipt. With a whole core it keeps up.
- **The last form had not run on 300 real nodes** when this was written.
- **Most of the older half-states stay.** A countersigner's eighth was deleted and came back, since countersigning no longer begins the state. `VoteFirst` and `ReplayChoice` also serve nodes that return, and small networks.
- A node in the state does not see which items are repeats, so it may build on a creator of junk that others shun.
- If the roster changes while it is needed and far behind, the next epoch waits for its ledger, as for any that lags.
