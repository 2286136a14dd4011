# n-47: an erasure from a lost period can destroy the shard that a backup needs

**Open. Found by** a model that read [the entry on backups](v4-backups-of-different-times.md).

**How it shows.** Three of four seats lose their shards, and a member erases a post. After an hour the fourth zeroes its shards of that stripe. A backup of another seat would have sufficed with them, and no longer does.

**Cause.** Two promises meet. An erased text must leave every disk within hours, and a shard of a stripe tells of all texts in it. `RemainsEraser` cannot decode a lost stripe, so it cannot take out one text alone.

**Not attempted.** These were only thought through:

| Option | Against it |
|---|---|
| Wait longer, or for an operator's word | Breaks the promise to erase, for as long as nobody gives it |
| Zero only the bytes of the text | Works for a data shard. The code mixes a cell's bytes, so in parity that spoils the whole cell, and a shard with changed bytes no longer proves itself by its root |
| Zero only the cells that tell of the text, and keep their hashes | The likeliest. Each other cell still has its proof, so only the neighbours in those cells are at risk. It needs a new form of shard on disk |

**Test.** `BeyondAThirdTest.aBackupStillSufficesOnceATextHasBeenErasedFromTheRemains`, which is expected to fail.
