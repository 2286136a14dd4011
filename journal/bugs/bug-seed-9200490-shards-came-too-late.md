# Seed 9200490: On thin links, repairs of history threw away what they had fetched

**Found by** a sweep of the fresh seeds 9200000 to 9200799, of which it is the only one that failed.

**How it showed.** Five nodes had links set to 150 kB/s. After a removal, the next admission waited 111 s for eight periods to be coded again. So the last change of roster came at the end of the run's patience, and a node still lacked shards.

**Cause,** from a trace of each period's tries. A node asks a seat for up to 32 shards at once, and gave each question 5 s. The seat answered steadily, but its queue was longer than that.
One question that ran out of time failed its whole period, whose other stripes were then fetched again, and the late answer was dropped. That kept the queues full.

**Fix** (`Gatherer`). A repair repeats such a question if the seat has given any other answer meanwhile. The late answer then counts. It stops repeating after a minute, since a liar can seem busy for ever.

| That seed | Tries that failed for lack of shards | Answers received | The admission's wait |
|---|---|---|---|
| Before | 144 | 22 MB | 111 s |
| After | 7 | 10 MB | 40 s |

[Another seed](bug-seed-10100180-a-flood-that-outlasted-its-window.md) then showed that this was too narrow, and has the rule that took its place. The figures above are of this first form.

**Test.** `GathererTest.aRepairOutlastsTheQueueOfASeatThatKeepsAnswering`, seen to fail. The two cases after it have a silent seat and a liar.

**Cost.** Where too few honest seats have a stripe, a liar can put off that try's failure from 5 s to a minute. Members' reads are as they were.
