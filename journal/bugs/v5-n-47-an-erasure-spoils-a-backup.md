# n-47: an erasure from a lost period destroyed the shard that a backup needs

**Mended in part, and the rest cannot be wholly. Found by** a model that read [the entry on backups](v4-backups-of-different-times.md).

**How it showed.** Three of four seats lose their shards, and a member erases a post. After an hour the fourth zeroed its shard of that stripe. A backup of another seat would have sufficed with it, and no longer did.

**Cause.** An erased text must leave every disk within hours, and a lost stripe cannot be coded anew. A shard proved itself only as a whole, so all of it went. And a lost period was coded again only from whole stripes, never from the salvage.

**Fix.**

- `RemainsEraser` strikes out only the cells that hold some of the text's bundle, or are parity of it. A struck cell keeps its hash, so the others keep their proofs (`ShardRemains`). No message changes, since cells were always
  asked for and checked one by one. An older release takes such a shard for damaged, as it did the zeros.
- `Remnants` takes each bundle that no whole stripe gives from the cells that are left, or from the salvage. So the period is coded again, and all seats get their shards.

Posts lost of 511, simulated, with four seats of which one survives and one restores a backup. Seats 0 and 1 have the data, and the stripe has six rows.

| Survivor | Backup | Erased post | Before | After |
|---|---|---|---|---|
| 0 | 1 | 5, or 150 | 16 | 0 |
| 1 | 0 | 400 | 16 | 0 |
| 1 | 2 | 5 | 0 | 0 |
| 0 | 2 | 5 | 240 | 64 |
| 2 | 0 | 5 | 240 | 64 |
| 2 | 1 | 150 | 287 | 63 |
| 2 | 3 | 400 | 511 | 127 |

**What no fix can give.** Let the survivor have the data A with the text, and the backup the parity A + B. Say that what the survivor keeps gives B with that backup. Then it gives A too. The backup alone says nothing of A, for an
unknown B. So what the survivor keeps would tell the text. An erasure therefore costs a backup that was *just* enough at least as many bytes as the text has. One more backup makes up for it.

**What is open beyond that.** A whole bundle's cells go, where the text's bytes would do. From about 100 seats on a shard of posts is one cell, so there the first part of the fix gains nothing. Striking single bytes would lose the
cells' proofs, and needs a new answer between peers. A roster that has doubled since the backups was not looked at.

A struck cell's hash lets whoever has all else in that cell test a guess at the end of a text, if its salt lay in the cell before. The neighbouring shards' paths always allowed that for a shard.

| Option | Against it |
|---|---|
| Wait longer, or for an operator's word | Breaks the promise to erase, for as long as nobody gives it |
| Only read the salvage when the period is coded again | The bundle that lies across two shards is in no salvage, which is the 16 above |

**Tests.** In `BeyondAThirdTest`, `aBackupStillSufficesOnce…` is the case that first showed it. It failed before, as did four of the six cases of `withParityAnErasureCosts…`. `parityOfAnErasedTextLeaves…` looks at the disk, and
`ShardRemainsTest` at the proofs. `andNotEvenThose` is expected to fail. None of this has run on real disks.
