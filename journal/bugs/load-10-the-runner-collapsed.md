# load-10: in an overload the runner collapsed, and the nodes stood idle

A lead from a review, and seen again in a run at `821029b4`.

**How it showed.** `overload.json --nodes 4 --node-cores 4 --state-gb 0.2 --client fixed`, nearly alone on 32 cores, gave up 46,641 of 4,960,316 actions. The runner sent its first copies 21 s late at the median.
All that was given up belonged to the busiest share, whose timer for the 30th second fired some 50 s late. In the burst the nodes used 1.7 of their four cores, and their thread for sockets 0.05.
In `long-run.json` the runner was once ended for lack of memory.

**Causes.**
- A share's thread sent all that was due before it heard 4,096 answers. Once behind, it so heard ever less of what it had asked for, and fired no timer.
- Nothing bounded its open calls, and every retry opened four.
- Its heap began at 12 GB and could grow to 32, and the thread that needs a page pays for it. In a small trial, filling 2 GB took a thread 1.3 s where the heap had to grow, and 0.12 s where it had not.
  That this began the stall is likely, and not proved: that run kept no log of its collector.

**Fix.** A turn sends at most 512 requests. The heap is fixed, at 24 GB on a large machine. Open requests get half of it: retries of what has a call under way are put off first, then all others, and new requests are given up unsent.
The first form of this put all retries off alike, and so could itself starve members whose first node was down.
The report counts both, and says that the runner was a bottleneck if either happened or it was late, whether or not anybody went unserved.

**Tests.** `VerdictTest.theRunnerBoundsWhatItHasOpenAndSaysSo`, `callsThatHangDoNotUseUpTheRoomOfThoseWhoWereRefused` and `aRunnerThatIsLateSaysSoAndNoOther`. The turn and the heap have no test. [Journal 491](../decisions/491-the-loads-run-again.md) has the reruns.

**Cost.** Where it runs out of room, the runner's storm is smaller than the workload asks for.
