# k-2, k-7, k-4 and k-60: losses once over a third of the disks are gone

**Open.** All were found by reading earlier entries, and all take more faults than the ledger promises to outlast. No fix was built: the time went to the losses within that bound.

| Id | What happens | What a fix takes |
|---|---|---|
| k-2 | A new disk never fetches released history whole, even with `history = all`. So it soon rests on the shards alone | The ledger takes skipped blocks, lines and pages only above what is released, and all its fetching holds up `serving`. Both must change. It would help only networks small enough to keep everything. An archive gives the same slack today |
| k-7 | Erasing one text from the remains of a lost period zeroes its neighbours too | Zero only the text, and read the others by their posts' own hashes, since their cells no longer verify. That is a second way of reading shards |
| k-4 | A block's lines can be on no node, though the block is | Each account's chain from before the gap, which a snapshot overwrites ([841](841-three-failed-disasters-and-their-cost.md)) |
| k-60 | A node that lacks what no peer has stays `filling in` until a vote or an erasure | The status is true. A node cannot tell a peer that is gone from one that is away, so only a vote can give that data up |

`BeyondAThirdTest` expects them to fail. Of k-60 it shows only the case of lines.

k-62, a slow repair on a starved machine, was mended before: the thread no longer gives way ([790](790-sixteen-nodes-and-the-worst-third.md)). That run was not repeated.
