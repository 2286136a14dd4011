# 909: A review of the node's last mechanisms

The code of entries 800 to 841 was read by a model that wrote none of it. It found one stall ([908](../bugs/908-a-distant-node-stopped-listening.md)), and no loss, wrong answer or forked state.

## What was run

**Undoing.** A scratch build made two wrong forecasts before every block: one with the events reversed, and one 40 days ahead. With it, 196 tests of 22 ledger classes passed, among them those of polls, records, sealed references, seals, snapshots and keys.

**Five real nodes** of that build, which misled itself at three blocks in ten, with `snapshot-blocks = 32` and 60,000 members. Nodes were paused in turn, and a node ended its own process at chosen points of installing a snapshot. The machine was overloaded, so the waits mean nothing.

| Liar | Snapshots into the cells | Deaths | Receipted | Promises |
|---|---|---|---|---|
| A forger, also of what it serves | 6 | 2 after the old state was given up, 3 after the staging was cleared | 37,437, all | kept |
| A forker | 4 | 2 after the accounts were overwritten | 17,873, all | kept |

Overwritten cells never missed the root.

**The parallel start.** A search of the bytecode for cycles between class initialisers, which two threads could deadlock on, found only constants with their own anonymous classes.

**Not run:** a real loss of power while installing, which `SnapshotTest` simulates after each write; members who change keys on real nodes; 908 on real nodes.

**Seed 243** failed in the simulator's final check, which asked a lagging node for a period that only others had. It now waits for that node. `LedgerView.periods` reads a single state, so a node cannot meet this.

## Second readings

| Change | As strict as before? |
|---|---|
| `HoardsTest.theOnlyHolder`, `nobody-referred` | Yes. Three seeds must go on, at least one must take the path, and the planted bug is caught |
| `BacklogTest` | Its lost half tested a rule that is gone. `EndOfAnEpochTest` holds the same of `Leftovers` |
| `ComingBackTest`, `JunkSlicesTest` | Yes. Their assertions are the same, and their blocks as long on the wire |
| `InsistentLiarTest` | Yes. The limit is the same, and the planted bug is caught |
| `SubscriptionTest`, `OverflowingDownlinkTest` | Both fail if the node never stops the pushes. The second also fails if peers ignore it |
| The disasters' keeper | Milder where the keeper is filling in, since a second disk is then spared. Stricter in asking for every line |
| Their planner, and `SignatureMemo` | Yes. A wrong key, message or sum still meets the real check. Honest signatures no longer do, which other tests cover |
| `SealedHistoryTest` | Milder: after faults, an admission that is refused for too many seats may be tried once more |
| `Costs` | Replaying and installing are cheaper, by quiet benchmarks. Real returns were slower ([802](802-a-snapshot-into-the-cells.md)), so simulated ones are optimistic |
| `BooksAudit`, `FinalOrder` | Yes. Only more is fetched at once |
| The other changed tests of the graph, the replica, the node and the simulator | Yes. `CatchUpTest` follows the new limit, and `FailedSeedsTest` and `peak` are stricter |

## By reading, and left

After a snapshot the kept cache of trees' pages still counts as whole, though it lacks the pages that changed. Nothing fetches those ahead, so the applier reads them from the disk itself.
