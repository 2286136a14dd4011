# k-2, k-7, k-4 and k-60: losses once over a third of the disks are gone

All were found by reading earlier entries, and all take more faults than the ledger promises to outlast. Their tests are in `BeyondAThirdTest`.

## k-2: a new disk never got released history back

**How it showed.** Once every disk had been replaced, history rested on the shards alone, whatever `history` said. Three of four shard folders then took it with them.

**Fix.** The `Copier` fetches the stripes of each period that the ledger lacks, and keeps their data shards beside the seat's own. Reading a stripe looks there first. So repairs for peers, new editions and lending all work from one seat, and a copy goes with its edition when a text is erased.

| Other option | Why not |
|---|---|
| Write it into the ledger ([662](../decisions/662-a-seal-releases.md)) | Blocks, lines and pages each have their own gaps, pruning and erasing, and all of them hold up `serving` |
| Keep the newest that fit, as the ledger does | Each returning node of a large network would fetch 20 GB, which is hours of its history |

So it copies only while all history fits the limit, which is 20 GB unless it is set.

**Cost.** Up to that much more in `data/shards`, and 2 Mbit/s while it fetches. A start reads the heads of all periods up to the limit, 160 a second.

**A bug of this fix,** which a tester found by reading: the copies could fill the disk, and then kept the seat from storing its own shards. They now come only while 2 GB are free, and go while under 1 GB is, also when a stopped node is pruned. They go even if they are the last. `theyAlsoGiveWay…` failed without that.
The same tester then saw that a seat without that room fetched stripes for ever, only to refuse them. It now looks first (`andAreNotFetchedInVain…`, seen to fail).

**What stays, and must.** Take a stripe of which no disk has a whole copy, and fewer shards are left than it has data shards. The code is linear, so many contents have those very shards. Only the hash tells them apart. That is the case once history has outgrown every survivor's limit, or before a survivor has fetched it.

## k-4: lines on no node, though their blocks were

**Cause.** A node writes skipped lines backward, from chains that a peer tells it. If no peer had them, their period never sealed, and nothing was released any more.

**Fix.** After 20 s without a step, a seat makes that period's lines from the blocks, forward from the genesis, as the import of version 1 does. The seal releases them, which closes the gap. It stops as soon as a peer does answer. [841](841-three-failed-disasters-and-their-cost.md) had looked only at ways to keep the old chains.

The test also runs with empty ledgers, whose older blocks come from the shards. That case failed at first, but only since a ledger takes no such block under a stand-in certificate. It has real ones now.

**Cost.** Every block is read once. That is far too much after years at the target's load, where the vote to release remains.

## k-7: an erasure destroyed its neighbours

**Cause.** A lost period can have no new edition, so its shards were zeroed wherever they told of the text. A shard with a hole proves nothing.

**Fix.** A seat first keeps every bundle of that stripe that can still be read, without the erased texts, as its `Salvage`. A bundle proves its posts by their path to the page's root. Readers of a doubted period ask for it with a new question. The test demands that exactly the same other posts can be read before and after each of two erasures.

**What stays.** The stripe's parity must go, since it tells of the text. A node of the release before does not know the new question.

## k-60: `filling in` for good

Of lines, it went with k-4. For a block, a node cannot tell a peer that is gone from one that is away: it hears the same from both. If it said that it was back, the next disk might be replaced, and that may be the last copy.

**A text that every seat lacks** is given up only once its page is full, and kept nodes `filling in` until then. A node now notes which seats have answered without it, and asks the others. Once all have, it is back, since no disk can take that text with it. It goes on asking now and then. We had thought that this needed a new rule of the ledger.

`LostTextsTest.nodesStopWaiting…` failed without that. It replaces an expected failure that asked the ledger, and not the node. `butNotWhile…` is its control.

**What stays.** Readers of that post are told to try again until it is erased or its page is full.
