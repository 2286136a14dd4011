# 240. A start reads the accounts side by side

**The problem.** A restart on an intact disk should serve within 15 s. At 50 GB it took 9.6 s at 8,000 actions a second, and 17.1 s at the peak. Nobody knew where the time went.

**Where it went.** Lines that print the time were added to a copy of the code. The runs are `./commons bench FILE --nodes 4 --wan --state-gb G` on 18 cores, with copies of `outage.json`
that have kills of 1 s in the peak. Each column is one restart. Seconds count from when the JVM is up, which was 0.2 to 1.4 s after the process began, mostly for touching the heap.

| | 2 GB, 50 s into the peak | 30 GB, 235 s in | the same, after `d6ee4bf`, on full cores |
|---|---|---|---|
| keys, genesis, event log | 0.6 | 0.7 | 0.9 |
| opening RocksDB | 0.4 | 1.1 | 1.5 |
| **reading and hashing the accounts** | **2.1** | **4.9** | **3.1** |
| spaces, and the roots of the posts | 0.1 | 0.5 | 0.5 |
| own blocks since the checkpoint | 1.2 | 0.4 | 0.0 |
| TLS, sockets, Corretto, the graph | 1.1 | 1.0 | 1.2 |
| links to peers | 0.4 | 0.3 | 0.7 |
| blocks, up to where the network stood by then | 2.6 | 3.5 | 4.8 |
| blocks, until it takes an action and a read is fresh | 2.3 | 1.9 | 4.4 |
| **served after**, from the start of the process | **10.9** | **14.6** | **17.4** |

I had expected the posts. They cost under a second at 30 GB. The accounts are the same two million at any size, but a node serves 64 snapshots, for which RocksDB keeps
the old versions of each, and a scan steps over them all, on one thread. So a start is slowest after three and a half minutes of the peak, when all 64 are from the peak.

Peers gave 11 to 15 MB/s of blocks, which grow by about 5. So each second of loading costs more than half a second of fetching too. The gate costs nothing, since the node serves before it signs.

**Options.** A copy of that killed node's disk (30 GB) was started alone on four cores, twice with each build. The figures are seconds until the replica runs.

| | | |
|---|---|---|
| as it was | 7.4, 7.6 | |
| **read the next pieces of a table on other threads** | 4.8, 5.6 | The accounts go from 4.1 s to 2.0. They are still hashed in order, and checked against the root. |
| **and load the libraries meanwhile** (`Warmup`) | 4.5, 5.1 | |
| keep fewer snapshots | not built | A thin link needs that long to fetch one. |
| a shorter log in RocksDB | not built | Its recovery is 0.5 s. It would flush more often all day. |
| do not touch the heap first | not built | The cost would return as pauses. |
| let peers give more | not built | It would come out of gossip ([212](212-clients-crowded-out-the-returning-node.md)). |

**Under load**, the restarts of every run that ended:

| State | Kills, in seconds into the peak | Before | After |
|---|---|---|---|
| 2 GB | 15, 50, 85 | 13.2, 12.9, 15.2; and again 12.4, 10.9, 11.5 | 9.8, 9.0, 9.4 |
| 30 GB | 5, 235 | 14.9, 14.6 | 7.3, **17.4** |
| 50 GB, at `21a5e62`, on 22 cores | 20, 55, 90 | | 10.2, 10.3, 10.4 |
| 44 GB, at `21a5e62`, on 22 cores | 310 | 17.1, at 50 GB and `00572b3` | 10.7 |

**What went worse.** The 17.4 s came with the change. The four nodes and the generator were using 16.7 of their 18 cores, all four nodes were compacting, and even the steps that had not changed were slower.
Blocks came as fast as ever, and waited to be applied. Reading side by side needs idle cores, so **without them the goal can still be missed**.

The first of the two runs at 50 GB, at `d6ee4bf`, collapsed into retries, and was stopped without a verdict when 462,648 actions had been given up. Other work had been started on its 18 cores: the retries began before the first kill, and its threads
waited for a core twice as long as they ran. That four nodes short of processor time do not recover from the peak is known ([211](211-the-generator-shares-the-machine.md)), and is not mended.

**Attacked afterwards**, at `8a74daf`, with a million accounts and throwaway scripts. No account went missing unnoticed, and none could: the state is checked against its root.

| | |
|---|---|
| 1,200 scans against a sorted map: gaps, borders of pieces, deletions, old versions, reopening | all equal. A key within 32,768 below zero would make a scan endless; no table has a negative one |
| 120 scans raced by a close or an interrupt | each was whole, or failed with "the ledger is closed" |
| 225 openings with a file changed, cut, swapped or deleted | 222 were reported as damage. In 3, `CURRENT` named a manifest that did not exist: a clear error, but not one that a node repairs. It now counts as damage |
| 20 nodes sent SIGTERM while their readers ran | each ended within 0.3 s; the next start was at the same block |
| `bench`, 4 nodes, 1,500 actions a second: one killed 8 times while its readers ran; 6 times a bit was then flipped, or an account deleted or replaced | it noticed each, fetched, and served within 18 s. 586,254 of 586,254 receipted, every promise kept |
| `bench`, 3,000 a second on 4 full cores: one killed or its power cut 44 times, in bursts 16 s apart | 870,705 of 870,705, every promise kept. It never served between the bursts, and took 29 s after the last |
