# The simulator gave a restarted node 0.6 s to come back

**Open, and in the simulator's check, not in the node.** All figures are simulated.

**Found by** a model that ran `FailedSeedsTest`. At d7e27c2f0 seed 70105404 failed P6: node 2 waited for "more peers to answer". From 351f8417a on it passed, and that looked like a hidden stall.

**The trace**, at d7e27c2f0. The faults end at 10.556 s, so the patience ends at 130.556 s. The last of seven motions is an upgrade, whose last step restarts node 2.

| Second | Node 2 |
|---|---|
| 129.9 | keeps up |
| 130.0 | is restarted by the operators, and the motion is through |
| 130.3 to 130.5 | gets its links back |
| 130.6 | waits for "more peers to answer"; the check fails the run |
| 130.7 | waits for the others to move three rounds ahead |
| 131.0 | keeps up, and the run passes |

The last two rows are from the same run with a longer patience, which was not committed.

**The cause.** `Simulation.overdue` gives a motion's node its 60 s only if the last motion goes through after the 120 s ([known-5](known-5-seeds-that-fail-p6.md)). If it goes through just before, the node has only the rest of them.
351f8417a mended nothing here: it changed the seed's story, and the check is the same. Any seed whose last motion ends in about that last second can fail so. The flaw fails good runs, and passes no bad one.

**The test** is `PatienceTest.alsoJustBeforeThePatienceEnds`, which is expected to fail. Its patience ends at second 121. A restart at 120.7 fails with the seed's words, and those at 120.5 and 120.9 with others. Those at 118, 120 and 121.1 pass.

**Why it is not mended.** A mend gives some runs more time for P6, so it needs a second reader. Neither of these was tried:

- Only a node that a motion has named gets until 60 s after that motion, wherever the 120 s end. That is what `MOTION_MICROS` says. But a node named at second 100 could then stay out for 60 s, where it now has 20.
- It gets a few seconds, enough for a start. That is stricter, but is one more limit.

## `ReturnIntoAnOverloadTest.andIfTheyHaveNone` has another cause

It has no motions and breaks no promise. It asks that the returner be under 10 blocks behind in one of the last five seconds, while its lag swings around that limit. The least lag in those seconds, by the script's seed (the test has seed 1):

| Code | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | Would fail |
|---|---|---|---|---|---|---|---|---|---|
| a build from before 3561c4e95 | 9 | 13 | 7 | 6 | 5 | 5 | 9 | 6 | 1 |
| d7e27c2f0 | 10 | 10 | 10 | 8 | 6 | 7 | 6 | 5 | 3 |
| 380db34d3 | 9 | 10 | 10 | 6 | 6 | 6 | 6 | 3 | 2 |

So it passes by one block, and by chance: 351f8417a moved a second's lag by a few blocks at most, either way. At the last two commits every seed came under 10 within three more seconds, after the load had ended. The test is unchanged.
