# 753: why the protocols for gaps and the archiver stay

The aim was that the reconciler replaces both, and that the code for history shrinks. **That is missed.** Each way to remove one was worked through on paper, and each gives up a promise. None was built.

| Remove | And instead | What breaks |
|---|---|---|
| Fetching skipped lines | Wait for their seal, and take a shard | A period of lines is three hours. If two thirds of the seats take a snapshot within it, as when disks are replaced in turn, too few can code it. It never seals, and nothing is released again |
| | Derive them forward from the blocks | That needs every account's chain at the period's start. Only the chains at a snapshot are certified, and a hash does not run backward. From the genesis it takes days |
| | Cut the lines at every return | With 300 seats that is every few minutes, and a statement pays two round trips for each cut |
| Fetching skipped blocks | Take shards of the sealed ones | The lines are written from the whole blocks. Reading those from the seats is the same fetch, by a longer way |
| Fetching posts | Take shards | The page that is not full is in no period, and every block needs its records |
| The archiver's gleaner and lookout, `Survey`, and gaps in the lines: some 600 lines | Nothing | They serve the vote `archive release`, which version 1's users have, and its archives with gaps must open |
| Its other threads | One loop | A page that is slow, or a segment that nobody has, would stop the attestations. Each has a test from a past bug |

To put the three fetchers behind the reconciler would move them without removing a line, and onto a thread that gives way to all others.

So there are two owners, with a plain border: the ledger fetches whole what is not released, and the reconciler keeps shards of what is sealed.

**The next step** is to retire the vote to release, now that a seal releases. That takes the 600 lines, and the cases of waived history in `PeriodRules`, `PeriodCutter` and `Pruner`. It needs another way out for a period that cannot be sealed.
