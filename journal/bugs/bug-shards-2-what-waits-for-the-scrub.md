# shards-2: what waits for the scrub

A tester of the operators' tools found these by reading. Each was then shown in `ShardHoldersTest`, and none on real nodes. The scrub reads a period every two seconds, so a year's take two weeks.

**A kill while an old edition was deleted left its erased text.** The head went first, and a start looks for surplus heads. Heads now go last. The test failed without that.

**A read error at several peers made a new disk call a period lost,** and only the scrub tried again. One lost period is now tried every 30 s, and all once any comes back. While the error lasts the node is still ready without them, since such peers answer like ones that have nothing.

**A node that started on files that were cut short said that it was ready.** A start now holds the lengths of 1,024 periods' files against their heads, and of all once one is short. In a longer history a single short file may still wait for the scrub.

The last two tests were expected failures first.
