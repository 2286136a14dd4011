# shards-2: what waits for the scrub

A tester of the operators' tools found these by reading. Each was then shown in `ShardHoldersTest`, and none on real nodes. The scrub reads a period every two seconds, so a year's take two weeks.

**Mended: a kill while an old edition was deleted left its erased text.** The head went first, and a start looks for surplus heads. Heads now go last. The test failed without that.

**Open: a read error at several peers makes a new disk call a period lost.** It is then ready without it, and only the scrub tries again. The error must last some 15 s, on so many seats that too few shards can be read. Its test is expected to fail.

**Open: a node that starts on files that were cut short says that it is ready.** A start goes by their names. Their right lengths are in the heads, of which a year has half a million, and no cheaper check was tried. Its test is expected to fail.
