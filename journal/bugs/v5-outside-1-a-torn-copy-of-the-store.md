# outside-1: A backup of port.db paid keys again

**Found by** a model that tried the product against outside tools. The guide said to back `port.db` up, and the mirror's lock shut out SQLite's own ways. A plain copy, made during payments, paid 6, 8 and 181 of 1,000 older keys again in three runs.

**Cause.** Such a copy mixes pages of different ages. An old page of the index leads to a new one, and keys are not found, with no error. The port checked nothing, and searched the statement only after the file's newest receipt.

**Fix.** Each start runs `integrity_check`, which compares indexes with tables, and refuses a damaged file. A mix can also be well formed, with a new count of the run's numbers and old keys. So the numbers that are taken are counted by key
and by fence, and the sums must agree. `GET /v1/backup` gives a sound copy.

| Way to back up | Why not, or why |
|---|---|
| No exclusive lock, and `sqlite3 .backup` | It begins again at each write, and its lock would hold up commits |
| `vacuum into` on the writer's thread | Payments would wait for the whole file, at 1 kB a key |
| **A thousand rows at a time, between commits, into a new store** | It is no snapshot, and need not be: it has no fences, so it answers only for the keys that it has |

To salvage a damaged file's rows was not built: it would answer from rows that nothing vouches for.

**Cost.** A start reads the whole file.

**Tests.** `PortStoreTest.aMixOfTwoCopiesPages…` swaps each page in turn. It first demanded a refusal of every mix, which was wrong: some pages differ only in bytes that are not in use. `aBackupHasEveryKeySoFar…` restores a backup.
