# 535: a design for history on every seat

**Only the code and the stripes are built** ([534](534-an-erasure-code-in-bit-planes.md)). The rest is a design from reading the present code, and its figures are arithmetic.

**The problem.** Pruning waits for a third of the co-ops to run archives ([530](530-how-many-archives-release.md)). And history has no owner: blocks, lines and posts each have their own gaps and their own filler
(`SkippedBlocks` and `GapFiller`, `SkippedLines` and `LineFiller`, `MissingPages` and `Backfill`), beside the archive's six threads, which the simulator does not run.

## Periods

All seats must encode the same bytes, so the ledger cuts them. A checkpoint will not do: `snapshot-blocks` is each node's own setting, and so are the volumes of `RecentLines`. The state counts the bytes of blocks and of full pages of posts.
A block closes a *period* when they would fill a stripe, when its epoch ends, or after a day. A period names its last block, its pages and its roster, and its stripes follow from those. At 300 seats and the peak there is one about every 10 s.

Data shards hold bundles of 64 actions or 32 posts, each with its path and certified header, after an index of them. A bundle proves itself, so a read from an honest holder needs no cells, and shows no parity.
Lines need longer periods, sorted by account, or a statement costs a round trip for each line. `GroupMerge` and `SheetWriter` can make them, cut at positions that the state names.

## Holds and sealing

A seat encodes a period, syncs its shard, reads it back, and then sends `Hold(epoch, period, hash of its stripes)`.

- The hash covers each `Stripe` whole. A root alone does not fix the layout.
- A hold counts only in the epoch that it names, as an attestation does ([532](532-an-attestation-names-its-epoch.md)). After a change the seat sends it again.
- It is an item of the seat's own event. The node has no account's key, and the event is signed already.
- A period is *sealed* by a supermajority of equal holds. An open period keeps one hash for each seat; a sealed one keeps the hash and a bit for each holder. Late holds add their bits.
- `released` becomes the end of the sealed periods. `Pruner` and the co-ops' `Unarchived` bytes then need no change, and attestations release nothing more.
- A year at normal load has 600,000 periods. Old ones fold into a root for each 1,024, as pages of posts do, and each seat keeps their list on its disk.

| Rejected | Because |
|---|---|
| One hold for all periods so far | A seat with a new disk could hold nothing new for the day and more that its repair takes |
| The stripes' root in a block's header | Receipts would wait for coding |
| One seat encodes and hands out shards | It must be trusted or checked, and every seat has the bytes already |

## The reconciler

One state machine without I/O, in `replica/sync`. Its inputs are the certified periods, what the disk reports, peers' answers and the time. Its effects are to encode, write, ask, hold and drop. It keeps no progress of its own:
after a start or a rescue it lists the disk, and works out what is wanted and not held. Each period is in one state:

| State | It does | Until |
|---|---|---|
| Lacking | fetches the whole blocks and pages | all are there, or it is sealed |
| Whole | encodes, when the processor has room | the shard is read back |
| Held | sends its hold | it is sealed, and eight snapshots have passed |
| Sealed | drops the whole copy; reads its shard monthly | a cell fails |
| Lost | has a peer rebuild the shard (`StripeReader.rebuild`), and checks it (`Stripe.has`); else rebuilds it itself | it is held |

It asks through the present `Fetcher`, with a `StripeReader.Need` as the item: the holder first, and after a time-out enough others. Readers of one row share one `StripeReader`.

## What the present code will fight

1. **Erasing races with coding.** `PostRules` deletes a body at once, so a slow seat cannot encode what a quick one did. Bodies must be hidden at once, but deleted only once their period is sealed.
2. **Some texts are on no node**, as after a rescue. Then no period would ever seal. A supermajority must be able to say that it lacks a text, which then counts as erased. That would also settle an erasure that a rescue gave up.
3. **Parity keeps an erased text.** Its row is coded again without it and sealed as a small stripe, and only then do the old cells go. Their hashes stay, or the rest of the shard would no longer prove itself.
4. **A rescue can give up a seal** after the whole copies have gone. So no shard is ever deleted because the state does not know it. Each file names its period's last block, and if that is in the lineage the seat holds it again.
5. **Lines cannot be made from blocks alone** after a snapshot, which is why `SkippedLines` walks backward. A seat that lacks them should wait for the seal, and take its shard as a lost one. Then that protocol goes,
   unless more than a third lack the same lines, as when all disks are replaced within one period. So `/ready` must wait for the seal, and a seat must be able to ask for an early cut.
6. **Holders leave.** A vote to remove a seat waits while any period would keep too few shards without its worst third. A conviction does not wait.

**The order of work.** Periods, holds and the reconciler for blocks, in the simulator, while archives still release. Then reads, repair and posts; then lines; then version 1's archives. Only then does sealing release anything.
