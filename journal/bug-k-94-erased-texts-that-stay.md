# k-94: Erased texts that stay

**Found by** reading the manual. On a real PostgreSQL, an erased text was in the table's file, in the write-ahead log, and in the planner's statistics, which nobody had thought of.

**Fix, for the table.** An erasure leaves a mark in its transaction. The mirror then runs `vacuum (full, analyze) posts`, since a plain vacuum frees a row's room without overwriting it. A new database keeps no statistics of texts, and [nor does an old one](v4-samples-of-erased-texts.md).

**Cost.** The table is copied, and its readers and the mirror wait. Any member can erase, so a running mirror does that at most once an hour. It gives up after a second's wait for the lock, or a minute's work, and the mark then stays.

**Test.** `MirrorTest.anErasedTextLeavesPostgresTablesAndStatistics` searches all of the server's files. It was seen to fail.

| Where it stays | Why | Expected to fail |
|---|---|---|
| PostgreSQL's log | The server reuses it in its own time. An unlogged table would come back empty after a crash | `MirrorTest.andItsLog` |
| A rescue's shared folder | The plan holds the texts, and every operator's `finish` needs it. None knows that it is the last, and a node has no way to the folder or its copies. Deleting one's own offer would leave the same texts in the plan | `RescuePlansTest.norInTheSharedFolder` |
| A deleted record's value | It is in a signed action, whose hash is certified. Records would need erasable bodies, as posts have, in a new operation | `SpaceRecordsTest.aDeletedValueLeaves…` |
| A liar's malformed item | No fix is possible: the liar can put the text into a valid action just as well | None |
