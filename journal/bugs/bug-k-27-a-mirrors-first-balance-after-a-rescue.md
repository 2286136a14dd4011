# k-27: A rescue during a mirror's first load gave a wrong balance

**Found by** reading. It is now reproduced: 960 for 1,000, and for good.

**Cause.** A balance was read from the rescued history, at the position of a cursor that was still in the abandoned one. Going back then took the abandoned lines off it.

**Fix.** Once the client has heard of a rescue, nothing that was read is written until the feed has gone back. Nor does the feed then wait for the first roll.

**Test.** `MirrorTest.aRescueDuringTheFirstLoadSpoilsNoBalanceAndStopsNothing`, seen to fail. It edits the tables so that the reads come before the feed, which is otherwise a race.
Its first form passed without the fix: going back already forgets the balance of an account whose old lines are still being read. So it takes an account with none.
