# 740: A read error that passed cost a seat its shards

**The problem.** [655](../decisions/655-a-review-of-shards-and-state.md) found it by reading. The shelf gave no bytes both for a part that is missing and for one that the disk cannot read just now.
`Mender` stores whatever a repair has brought, so with too few peers in reach it wrote zeros over a sound file. That is just when the seat's shards are needed most.

`SealedHistoryTest.aReadErrorThatPassesCostsNoShardThoughNoRepairWasPossible` gives one seat of four a minute of read errors while the others are silent. It lost seven parts.

**A second way,** found while mending the first. If the edition's head cannot be read either, the seat codes the period from its own ledger, and `SectionWriter` stored the result under the sealed
edition's names wherever it saw no bytes. After an erasure those are other shards.

| Option | |
|---|---|
| Let the error end the repair | A bad sector would never be mended |
| Store nothing unless the whole part is repaired | One lost stripe would keep 63 others of a rotten part from being mended |
| **Replace a file that cannot be read only by a whole one.** Chosen | It is the archives' rule. A part with both a lasting read error and a lost stripe stays unmended until its file is deleted |
