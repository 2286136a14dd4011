# 800: Replaying a minute

**The limit chosen here lost on real machines, and [802](802-a-snapshot-into-the-cells.md) took it back.** The quicker replay stays.

On 300 real nodes, `crashes.json` had a p99 of 21.6 s ([780](780-three-hundred-real-nodes-again.md), third run). The 99 that had been down for 30 s each fetched a snapshot, and few signed current blocks 40 s after their start.
Their metrics showed a second price. For a minute afterwards their appliers took 0.45 to 0.65 of a core instead of 0.28, to fill the gap, just when every signer was needed. Each donor spent 0.18 of a core on pieces.

## The roofline

A node that opens 38 s after its last block lacks 1.5 million actions. Gossip leaves it 15.6 MB a second. A ledger that applies R a second needs 1.5 million / (R − 40,000), however the blocks come.

| Way | MB | The link, s | The ledger, s | Afterwards |
|---|---|---|---|---|
| Blocks, at 135,000 a second | 180 | 11.5 | 16 | nothing |
| **Blocks without keys, at 190,000** | 132 | 8.5 | 10 | nothing |
| A snapshot, installed as before | 72 to 95 | 5 to 6 | then 3 to 7 to install, and 4 to 6 for what came meanwhile | 300 MB of blocks and chains |
| One that is patched into the cells as it comes | the same | 5 to 6 | then about 3 | the same |

The last would sign a second or two sooner than the second, but leaves the gap. It also needs a second state in memory, or gives up the good one early. It was not built then.

## What was built, and what each part gained

**The limit.** A node replays up to 2 million actions and half an action for each account: 75 s of the peak, where it was 35.

**That alone did nothing.** In the simulator most returning nodes skipped to a snapshot after 6 to 8 s all the same, since they had not made up a tenth of their lag in the first five. Those seconds go on pulling the graph and compiling.
Replaying now gets as long as a snapshot would take, 20 s for two million members. The new log of a return (`ReturnLog`) showed this at its first run.

**Three stages.** While two or more blocks wait, the next is decoded and the last is hashed on other threads (`BegunBlock`). That holds for the node's own rounds too. Every block's root is still checked before anybody sees or signs it.
Real: `LedgerBenchmark replay`, 1.52 million actions, a cold JVM on four quiet cores, two runs each in turn.

| | Thousands a second | The writer, µs an action | Core-seconds |
|---|---|---|---|
| `-Doverlap=0` | 128, 139 | 6.4, 6.0 | 22.8, 21.6 |
| Overlapped | **185, 195** | 5.1, 4.8 | 20.6, 19.5 |

**Bodies without keys** (`LeanBody`). The asker names the height of its state, and the donor leaves out each key that has stayed since, by the stamps that patches use. The asker fills them in and checks the body's hash as ever.
Going by the donor's present keys alone would spoil every block in which a new member acts.

Simulated, one seed: 31 nodes at 40,000 a second, ten of them 38 to 45 s away, on processors from 0.7 to 1.4 times as slow. Seconds after opening:

| | Holds all blocks | Signs current ones, median and worst | Members' p99, ms |
|---|---|---|---|
| Whole bodies | 14 to 16 | 20, 24 | 1,294 |
| Without keys | 11 to 13 | 16, 22 | 1,303 |

**The log's own rounds.** On real processes a restarted node applied only 33,000 actions in its first 4 s, while it held 9 to 19 blocks. They were rounds from its own event log. Nobody vouches for those again, so it checked all their signatures, with cold code.
A snapshot had always skipped them. They now come as blocks if the peers have those, and a node whose ledger is a depth behind checks no signatures for others. The simulator charges cold code like warm, and did not show this.

**Opening.** Trees' pages load beside the accounts, marks are read as the records pass, and one thread touches each fresh page. Real, quiet, three runs each: 3.2, 2.8, 2.7 s before, and 2.7, 2.4, 2.7 after. **The aim was 2.**
A third of that is the cold replay since the checkpoint, and a quarter of the processor goes to the compilers.

## Four real nodes

`bench workloads/restart.json --nodes 4 --node-cores 4 --node-heap-mb 4096 --wan --client library`, one run each on a quiet machine, before the mend of the log's rounds. `836434b9` had not ended after 230 s.
This work ended after 164, gave nothing up, and kept every promise. But **the killed node served only 39 s after its start, and the paused one after 19 s.** Its ledger mostly waited for blocks:
three donors that also answer all clients spared it 5 to 7 MB a second, and its gossip was twice that of a node of 300.

## Not built

| | |
|---|---|
| One root for a stretch of blocks | A stretch must end at each checkpoint, and 131,000 actions still touch 100,000 accounts. So hashing would halve: by estimate 1.7 µs of 10, none of it on the writer. The blocks between could not be shown, and checkpoints count each block's changes |
| Not voting until the ledger is level | The link would bring 22 MB a second, but 4.7 of them are new blocks. It saves about as much as rejoining then costs |
| Overlapping only what peers have certified | That would let a returning node gain in an overload ([load-13](../bugs/load-13-a-return-into-an-overload.md)), by keeping all others slower. A starved signer, of just 201, needs the overlap more |

## Tests that were changed

`ComingBackTest` and `JunkSlicesTest` each need answers longer than a slice, and failed for want of any once the keys were left out. `Script`'s bursts now have 1,100 actions instead of 800, so as many bytes as before.
The forger in `AttacksTest` spoils the evidence in a lean body too. `CatchUpTest` has the limit of 802.
