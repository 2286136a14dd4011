# Seed 9200490: a node still lacked shards two minutes after all had healed

Open. **Found by** a sweep of the fresh seeds 9200000 to 9200799, of which it is the only one that failed.

**How it showed.** Five nodes with links set to 150 kB/s, long posts, and five changes of roster, the last near second 165. At the end node 3 was level and answered, but waited for its shards of one period.

**What is known.** It is slow, and not stuck: with more patience the same run ends well at second 174, a few seconds after its limit. The nodes had then fetched 9 MB of history.
No roster changed between seconds 60 and 160, presumably because an admission waited for history to be coded again. That was not traced.

**Test.** None, since the cause is not known and a seed's run changes with the code.
