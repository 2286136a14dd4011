# 062. Mending is starting again

**The problem.** Damage, a diverged state and a full disk each need an answer, and code that runs once a year is seldom right.

**The choice.** A start already checks the state against a certified root, and a snapshot already fetches whatever differs. So a
supervisor stops the node, sets aside what is suspect, and starts it. There is no marker for a restoration under way either: a
state that does not hash to its checkpoint's root is no state, whatever the reason.

The price: one bad checksum costs the whole ledger, where mending a single file would do. RocksDB cannot compact past a bad file,
and the file may be a link to the founding state, so neither is used again.

A full disk is met 256 MB early, so that no write is cut short. The test feeds the supervisor a false figure; a disk that really
fills has not been tried.

**Pruning** drops RocksDB's files whole. Deleting block by block would put the oldest and the newest keys into every new file,
and so have all of the history rewritten; that was reasoned, not measured.

**Giving up a state is the dangerous step.** In the first draft one certified header was enough to begin a snapshot. But a liar
may be the only one to hold a certificate, and could then lead every honest node to overwrite half of its state and fall silent.
So more peers must offer the block than can be lying.

**What the simulator found.** With lost disks and lying peers in two fifths of the seeds, 316 and 336 of the first 600 failed: a node
pulled the events that it had missed one round trip at a time, and its orphans expired before it reached the bottom. It now pulls
a creator's round at once. Seeds 1,000 to 2,199 then passed, 301 of them with a snapshot and 97 with forged pieces. None outlasted
its snapshot, so that has a test of its own. Of seeds 5,000 to 5,599, one failed: in 5182 an undeclared old disk, in a network that
stood still, signed round 0 again. That is the limit of what a node can know (docs/RECOVERY.md).

**Wrong guesses.** The first tests of cases 2 and 10 passed with their defences removed. A wiped node came back too slowly to be in
danger, and its own events came back in order. The network is now held still for the first, and a liar keeps the events for the second.
