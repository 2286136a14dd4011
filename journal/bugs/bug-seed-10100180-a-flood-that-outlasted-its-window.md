# Seed 10100180: An emptied node lacked its shards two minutes after all had healed

**Found by** a sweep of fresh seeds. It failed both before and after the fix of [9200490](bug-seed-9200490-shards-came-too-late.md).

**How it showed.** Four nodes had links set to 99 kB/s, and one lost its disk during a flood of long posts. At the end it was level, but waited for its shards of 29 periods.

**The first cause** was the node's. Its peers each had 10 kB/s to spare, so one answer could take longer than a question's 5 s, with no other answer in between. Questions for a period's contents ran out 175 times, and 9 were answered.

**Fix** (`Gatherer`). Any question of a repair is repeated every 4 s, which keeps its place in the seat's queue. That goes on while its answer is still wanted and the seat has sent any answer within 20 s, even a late one, and for a minute at most.
With repeats every 2.5 s, the node kept 1.6 MB of answers in those two minutes where it had kept 0.6, and 5 tries failed for 71. But it still needed until second 237, against a limit of 157.

**The second cause** was the simulator's. The flood was smuggled past node 0's limits, and left some 4 MB in its queue. The plan ended that fault at second 37, but the node went on carrying 21 kB a second.
So the network never fell idle, and repairs got only their tenth of each link. The node needed 2.6 MB, of 3.6 that all three peers could spare for everybody.

The flood stays as it is, since it has shown two real bugs. But nodes must now have caught up, and hold their shards, a minute after an honest node last carried a smuggled item, if that is later than the usual limit. Requests, probes and motions get no more time.

**Tests.** `GathererTest.soDoesAQuestionForAPeriodsContents...`, and `PatienceTest.repairsGetMoreTimeOnlyWhileASmuggledFloodIsStillCarried`, whose short flood must still fail.

**A wrong turn.** The nodes' status showed empty mempools, which seemed to rule the flood out. It does not count peers' batches, as which the flood is smuggled in.
