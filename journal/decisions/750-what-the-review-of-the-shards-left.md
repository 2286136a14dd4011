# 750: what the review of the shards had left

The findings are those of [655](655-a-review-of-shards-and-state.md). Each test below was seen to fail.

## Erased texts stayed in a period that never sealed

Only a seal took old editions away. A test with four seats whose holds are lost found the text in the clear on a shard, with and without a vote to release. A coding that fails half way also leaves parts without a head.

| Option | |
|---|---|
| Delete an edition once it closes unsealed | Rejected. A later edition can have the same digest, and keeps the old stamp. A ledger that has gone back would then delete a sealed shard |
| Delete all of a period that is let go | Misses failed imports, which stay due for ever |
| Delete what has a text that the open edition leaves out | Chosen. Such an edition can never be sealed, whatever the ledger has yet to learn |

A seat looks whenever an edition opens or closes, and its survey comes by every period that has failed, within 35 minutes for a year's history by arithmetic.
**Left:** the remains of a *sealed* period that is lost keep their texts. They are what a restored backup would be joined with.

## Liars' doubts and a seat that is cut off

A seat now doubts only if every seat has answered, or after six failures between which its ledger moved on. One that is cut off does neither.

## Version 1's archives

`commons_history_unimported` says when they can go. Lines behind a gap that a vote left still cannot be imported; that is now a stated limit.
