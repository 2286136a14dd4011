# At a change of epoch, some actions waited two seconds more

**Found by** a model that traced the simulator's liars. In the second of a suspension the p99 was 2.7 to 3.1 s at 61 nodes, where the change itself takes one. That second had also been [the worst on real nodes](../decisions/830-what-real-liars-cost.md).
Nothing was lost: entry nodes sent those actions again once they had missed them.

**The cause.** A creator carries again what an epoch's end makes void. `VoidEvents` took the rounds that had been handed to the certifier, and the events that were not yet ordered. But shares ride with events, so the last certificate often comes in
one turn with the events that decide the next round. That round was ordered and not yet handed over, and so in neither list. It hit eight creators of 61.

**A wrong guess:** that forwardees which were still in the old epoch dropped the actions as seen. Printing who had carried each late action showed honest creators' own last events.

**The fix.** `VoidEvents` also takes what the graph has ordered since. The worst second's p99 fell to 1.6 to 1.7 s, in three simulated seeds.

**The test** is `VoidEventsTest`, which fails with the mutant `an-epochs-last-decision-is-lost`.
