# 891: A lost table file kept a node from starting

**How it showed.** `outside.js run --nodes 4 --seed 5128517 --seconds 70 --rate 15 --trial damage,bad-links,posts,audit` deleted one `.sst` file of a stopped node's ledger.
The node then exited with `cannot scan in ...: No such file or directory`, and stayed down until its disk was emptied. That breaks promise 38. Nothing was lost or answered wrongly.

**The cause.** A node sets its ledger aside only for *damage*, which it knew by RocksDB's status `Corruption`. RocksDB gives that for a file that it misses while it opens.
But it opens only some of its files then, and reports any other as a plain I/O error at the first read. The node takes those for errors that may pass.

| Option | |
|---|---|
| Open every file at the start | No. The descriptors are for clients, and a file that goes later would still be missed |
| Look for "No such file" in the message | No. Its words depend on the system |
| **After any failed call, see whether a file that RocksDB counts as live is absent** | Built. It costs nothing until a call fails |

A file counts as lost only if it is live both before and after the look, since a compaction may drop it in between, and only if `CURRENT` is there, since an unmounted disk may come back.

`ScanTest` takes each table's file away in turn, and also cuts it short. It was seen to fail with the same message as the node.
