# 023. Finding a receipt again

**The problem.** A resubmission must get its original receipt for at least ten minutes at the peak, also after a restart. That
is 24 million actions.

**The options**, by arithmetic; only the last was built.

| | |
|---|---|
| a RocksDB key for each id | a random put each, 5.9 µs by an earlier estimate: 0.24 core, and as many deletions |
| a table in memory | 190 MB or more, and rebuilt at each start |
| **8 bytes appended to one of 1,024 buckets, saved at each checkpoint over the oldest of 256 segments** | 1,024 puts a checkpoint; 270 MB of disk at most; nothing to delete |

The index only hints at a block; the block's body holds each action with its outcome, so the receipt is rebuilt from there and a
wrong hint costs nothing but time. The newest 2^17 actions' trees stay in memory, because most requests are retries.

**What it costs.** A miss reads up to 256 buckets, and an older hit decodes and hashes a whole block. Neither has been timed. The
ring is counted in checkpoints, not minutes: it holds 33 million actions under load, and fewer when checkpoints come by their
limits on blocks or bytes.

A wrong guess: the first test expected the oldest receipt to be gone after one lap. An empty bucket is not written, so an old one
may outlive its lap. That is harmless, and the test now checks what matters: that the keys wrap.

The state hash at a position comes from the same bodies, on demand: the state root at a block's last position, and before that the
previous block's root folded with each action and outcome since. It costs the writer nothing.
