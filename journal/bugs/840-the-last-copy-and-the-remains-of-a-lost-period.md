# 840: The last copy, and the remains of a lost period

Two known faults, both beyond the fault bound, and a third found beside them. Each has a test in `SealedHistoryTest` that was seen to fail. All runs are simulated.

## Pruning deleted the last copy

[700](700-pruning-overtook-the-repair-of-shards.md) paused pruning while shards were lacking. But opening a ledger pruned at once, in a rescue too, and the pause ended silently after an hour.
With four whole copies and no shard, a restart lost every released block.

| Option | |
|---|---|
| Keep the pause, without its end and across starts | One lost period, however old, would stop all pruning. So would a new disk, for the days that its repair takes |
| Prune at a start only on a full disk, with a warning | The shards' folder is on that disk by default, so that is just when shards are lacking |
| **Prune up to the first period at risk of which the ledger still has anything.** Chosen | At risk means that this seat lacks its shards, or that more seats doubt it than can be lying |

One rule now serves a running node and a stopped one, and the hour is gone. Opening a ledger prunes nothing. A start on a full disk prunes by that rule first.
Repairs now take the newest periods first: oldest first, a new disk would have kept all new blocks for the eight days that a year's certificates take.

**The price.** After a loss, some node nearly always holds the tail of a lost period, and then keeps all that follows. It says so every hour.
Only `commons prune --force` lets that go. A setting was rejected, since it would be left on.

## A lost period kept erased texts

Only a new edition removed a text, and a lost period gets none.

| Option | |
|---|---|
| Delete the remains | A third of the posts may still be readable from data shards, and a backup could be joined with the rest |
| Zero the text's columns in every shard | The cells then fail their hashes, so it loses as much as the whole stripe |
| An edition with holes | Every seat would lack it at once, and doubt it again |
| **Zero the data shard that has the text, and the stripe's parity.** Chosen | Other posts in that one shard go too: 4 kB at 300 seats, up to 48 kB at four |

A seat does so once a doubted period has failed seven reads, ten minutes apart, between which its ledger moved on. So a partition destroys nothing. Repairs then leave those shards alone:
where only a period's blocks are lost, seats would otherwise rebuild them for each other in turn.

**A wrong first try** also trusted the survey's mark that the period is lost. That mark outlives a restore, and the seats zeroed the shards that had just been put back. Now every zeroing follows a failed read.

## The ten minutes

An edition whose head cannot be read was to go after ten minutes. They were counted from the start of the work on its period, so after a long repair one read error deleted it at once.
The remains of a lost period now get the same wait. At first they did not, and one read error at each of the last two holders deleted them.
