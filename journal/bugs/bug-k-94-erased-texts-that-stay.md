# k-94: Erased texts that stay

**Found by** reading the manual. On a real PostgreSQL, an erased text was in the table's file, in the write-ahead log, and in the planner's statistics, which nobody had thought of.

**Fix, for the table.** An erasure leaves a mark in its transaction. The mirror then runs `vacuum (full, analyze) posts`, since a plain vacuum frees a row's room without overwriting it. A new database keeps no statistics of texts, and [nor does an old one](v4-samples-of-erased-texts.md).

**Cost.** The table is copied, and its readers and the mirror wait. Any member can erase, so a running mirror does that at most once an hour. It gives up after a second's wait for the lock, or a minute's work, and the mark then stays.

**Test.** `MirrorTest.anErasedTextLeavesPostgresTablesAndStatistics` searches all of the server's files. It was seen to fail.

**Fix, for the log.** The server reuses its log in its own time, and an unlogged table would come back empty after a crash. So the mirror gives PostgreSQL no text unless `--texts` asks for it. SQLite keeps them, since the mirror empties that log itself.
Remembering the choice in the database was rejected, because every existing mirror would then go on leaking. A run without the option clears the texts, and one with it fetches them again, so a slip loses nothing.
`MirrorTest.andItsLog` was an expected failure, and its command is unchanged. The other tests of the mirror now give the option.

| Where it stays | Why | Expected to fail |
|---|---|---|
| A rescue's shared folder | The plan holds the texts, and every operator's `finish` needs it. None knows that it is the last, and a node has no way to the folder or its copies. Deleting one's own offer would leave the same texts in the plan | `RescuePlansTest.butTheSharedFolderKeepsIt…` |
| A deleted record's value | It is in a signed action, whose hash is certified. Records would need erasable bodies, as posts have, in a new operation | `SpaceRecordsTest.aDeletedValueLeaves…` |
| A liar's malformed item | No fix is possible: the liar can put the text into a valid action just as well | None |

## Why a record's value is still open

The plan was to make values erasable bodies, as posts are. It was read through for version 4, and not built.

- A node may order an action whose body it lacks, so no body can enter a tree. The record would name a post, and each value would be a second read. A list of 4,096 records would take 4,097 reads, the old ones from shards or archives, and a value could be lost with its period.
- An action has one body, and up to eight puts. Its body could go only with the last of them. Publishing each value first would make a booking two actions, and leave a post behind each race that is lost.
- Each replaced value would be an erasure. A block has room for 2,048, and one in a sealed period makes the seats code that again.
- The key, the owner and the fee would stay in the action anyway, and a key such as `hall/2027-05-01T18` says as much as its value.

So it should be a choice for each put, and not the form of all: one erasable value in an action, for what is personal. Until then, a program can keep such a text in a post and its number in the record.
