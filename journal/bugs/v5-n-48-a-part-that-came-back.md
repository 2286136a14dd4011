# n-48: a part that came back during a repair lost its other shards

**Found by** a model that read what [operate3-1](bug-operate3-1-a-failed-repair-wrote-zeros.md) had left.

**Cause.** A repair that has got only some of a part's shards reads the file, puts them in, and writes it. A file that cannot be read was already safe, since the shards then go into a spare.
But a disk that is not mounted has no such file. If it came back between the read and the write, zeros took the place of the shards that no peer could give.

**Fix.** Where the read found nothing, such a part is written only if there is still none. `FolderStore` looks after it has written its draft. A disk that comes back later hides the draft, and the write fails.

| Option | |
|---|---|
| Always put a partial repair into the spare | Every reader, and the eraser of lost periods, would have to join two files shard by shard |
| A hard link, which never replaces | The cheap disk that the manual suggests may have none |

A backup that is copied in between the look and the renaming is still replaced. Its operator then still has the backup.

**Test.** `ShardHoldersTest.aPartThatComesBackBetween…` puts the file back just after that read. It fails without the fix. It is also the case that first showed the bug, which was never seen on real disks.
The fix was written earlier, and taken out again only because it had had no run at full size.
