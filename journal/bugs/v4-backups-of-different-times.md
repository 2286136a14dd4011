# Sound backups of different times restored nothing

**Found by** reading what [operate6-1](bug-operate6-1-a-backup-of-an-earlier-edition.md) had left, and then run in the simulator at 4 and 7 seats. With one erasure between each two backups,
**none of 512 posts came back**, and at 4 seats the blocks were lost too, which no erasure touches. With backups of one time, all did.

**Cause.** Every read went through one edition: its contents, its parts' names and its stripes' roots. No edition had enough shards by itself. Which edition a seat tried depended on
`failures % 4`, a rota that had gained a turn with each bug.

## What was built

- **A shard is found by its stripe's root,** in whichever edition's part it lies. That is all that the blocks, the lines and the untouched posts need.
- **A doubted period is coded anew from one `BorrowedCopy`.** Each piece comes from a peer's whole copy, or else from the `Remnants` of any edition. All seats then code the same bytes, whatever they read them from.
- **The stripes that differ are decoded together** (`MixedStripe`), and each bundle is checked against its page's root.
- **Each try goes through all sources in one order:** the leading claim, an edition that a rescue forgot, the borrowed copy, the sealed edition, the whole copy. The rota is deleted.
- A seat that still has its shards no longer deletes a restored backup while the period is doubted. And if the period stays lost, a seat reads what it can through its own old edition.

The question for a seat's editions travels as the old question for the digest zero. A new kind would have made the release before close its link.

## How to decode stripes that differ

| Option | Result |
|---|---|
| Take the data shards as they are | Enough only if no seat lacks its backup |
| Decode as usual, and ignore the erased bytes | Our first idea, and wrong. The code mixes the bytes at one offset of all 16 planes of a cell, so an erased text of 256 bytes spoils a whole cell of its neighbours |
| Bring all shards to the newest edition first | Works for data, but not for parity, which would need the erased text |
| **Solve each column as linear equations over single bits** | Finds every byte that the shards determine. A stripe of 300 seats takes under 4 s |

The equations need to know where the erased texts lie, and that is written in the bundles themselves. So a bundle with an erasure first counts as different throughout. Once its records are proved, a second pass has the exact places.

**What stays.** Exactly as many shards as a stripe has data shards may not do if they differ: an old parity shard also holds the erased text, which is one more unknown. Lines have no root of their own, so a seat takes them only from
its own backup, the sealed edition, or more seats than can be lying. A forged edition spoils the tries in which it is believed first, so equally credible ones are shuffled.

## What failed on the way

- We believed any edition only on those terms, and an existing test failed: of eight seats two had backups, which was enough to read all, but too few to convince the six others. Posts and blocks prove themselves.
- Going on to the next source after any failure brought back a text whose erasure a rescue had given up, from a whole copy. An existing test caught it. That one failure now ends the try.
- A byte was first taken in the seat's own variant. Where the honest shards left that open, a forger's filled it in, even if it came last, and only one seat of three got the posts. It is now taken in the variant that is determined first.

**Tests.** `BeyondAThirdTest.alsoBackupsOfDifferentTimes` and `evenIfASeatHasNone` were seen to fail, with 0 posts. `MixedStripeTest` has the algebra.
The mutant that skips the pages' roots was first left to `aSeatThatForgesAnEdition…`, and survived in CI: keys and the order of editions are random, and each of that test's two cases caught it in one run of two.
It now has `aForgedEditionThatEverySeatHolds…`, where only forged bytes are left. That failed five runs of five with the mutant, and passed five without.
