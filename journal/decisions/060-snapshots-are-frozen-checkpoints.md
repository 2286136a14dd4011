# 060. A snapshot is a frozen checkpoint, fetched in whole pieces

**The problem.** Twenty minutes of the peak are about 6.5 GB of blocks. A node must serve within 120 s over 200 Mbit/s,
from peers whose state never stands still.

**Options.** Only the last was built; the others were dropped on paper.

- *Live pieces*, each proved against whatever block its server is at. They would have to be brought to one height
  afterwards, which needs every block's writes to be kept and served.
- *A copy in memory* every few seconds: about 200 MB each, made on the writer's thread.
- *A difference by record*, or by field. Payouts draw members uniformly, so 48 million actions touch nearly every account,
  and a finer difference would save only the keys: about half of 120 MB, or 3 s.
- **RocksDB's own snapshots, at the checkpoints that the ledger takes anyway**, in pieces of 1,024 records.

Peers can share the work only if they checkpoint at the same blocks. They did not quite: a record that was merely read
counted as changed, so a block weighed more when applied than when replayed. Now only what is set counts.

**What keeping 64 costs.** `LedgerBenchmark run DIR 8000 240 0` at 2 million members, side by side at a load of 60 to 85, with
`Shelf.SNAPSHOTS` edited:

| Snapshots kept | Cores | Certify, p99 / longest | Live heap | Folder |
|---|---|---|---|---|
| 1 | 0.75 | 79 / 119 ms | 484 MB | 2.5 GB |
| **64** | 0.77 | 73 / 156 ms | 488 MB | 3.3 GB |

That is cheap enough to need no leases, which liars could have used to pin old state.

**Real nodes.** `outage.json` with phases of 15, 190 and 10 s and a kill of 110 s, `--nodes 4 --wan --rate-factor 0.4
--state-gb 0.5`: 2 million members, 1.8 million actions missed, the machine's load 36 to 49. The node served after 34.9 s,
having received 300 MB, gossip included, and used 3.3 GB at most. About 7 s were its start, 10 s the 98 MB of hot state, 2 s
loading and 9 s the blocks since. Two things were changed after that: the disk is no longer hashed when its manifest is known,
and posts give way to blocks. The run that was to measure them fell into a storm of retries before the node came back (p99 38 s,
at a load of 84), and was abandoned. The full rate, length and size have not been run here.

**300 simulated nodes.** In `./commons sim --scenario return --nodes 300`, 30 come back together during the peak and fetch
stand-in pieces: 124 MB of hot state, then 1.16 GB of posts. They were within a block of the others after 23.6 s (median; 24.9 s at
most), having received 463 MB, and held everything after 79 s. The scaled peak ends as they begin on the posts.
That run had no figure for the other nodes alone. A second, on later code, gave 21.5 s (22.4 s at most) and 409 MB, and a p99 of
1,022 ms for actions first sent to the other 270. Over all actions, those sent to the 30 included, it was 2,835 ms.
