# k-26: After clocks ran ahead, block time stays there

**Found by** reading journal 531. If a third or more of the clocks are far ahead for a few seconds, block time follows them, and then stands still. Payments carry false dates, and quotas do not refill.

**Mended for clocks that leap under a running node.** It holds its wall clock against its steady one and the newest block (`ClockDoubt`). After a leap of over a minute it makes no events, until the leap is undone, the blocks bear it out, or it has lasted for a thousandth of its length, an hour at most.
A machine that wakes sees the same leap. To go on by the old time would then let late actions count, while making no events is as safe as the sleep itself.

**Test.** `LeapingClocksTest`, in which all clocks are 400 days ahead for ten seconds. It was seen to fail.

**Cost.** A network whose machines have all slept for eight hours goes on 29 s later. One node whose clock alone has leapt is out for that time, and says so.

**A bug of that fix,** which a tester found by reading: with one of four nodes down, one clock that leapt by 42 days stopped the network for an hour. After 5 s without a round the node now signs all the same, if its unhindered peers make a supermajority with it, and no more nodes are hindered than may be faulty. It is then one wrong clock, which block time outlasts.
It still tells its peers that it is hindered, or clocks that leap in turn would each take the others for sound. `oneLeapDoesNotStop…` failed without this, and `butTheNextLeapDoes…` has the second clock.

At first it stopped again as soon as a second node was hindered. A tester of that, on real nodes, restarted a peer, which stopped the network (attack8-1): a ledger that is behind its log is reported by the same word. The node now goes on once it has begun. The others still count it, so no more begin than may be faulty. `norDoesAPeerThatThenRestarts` failed without that.

That left a peer that restarts before the node has begun, and a tester found two more on real nodes. Peers that restarted beside such a node never answered clients, since its height did not count (attack9-1).
And two nodes that had begun without hearing of each other both went on, and took block time 400 days ahead (attack9-2).

**The cause of all three** was one word in the status for two things. It now says whether the clock has leapt apart from whether the ledger is behind. So only leapt clocks are counted, such a node's height counts, and a node stops again when too many have leapt.
A link of version 2 gets the old word. `norOneThatHadRestartedIntoTheStall` was an expected failure, and `aPeerThatRestartsBesideThatNodeAnswersAgain` and `ClockDoubtTest` were seen to fail.
On real nodes, a restart 3 s after the leap stopped the network for all 70 s of the trial before, and for 10 s now. The tester's two scripts pass.

**No fix is possible** for clocks that are wrong at a start, or for longer than any wait.

1. Let all nodes stop, and start again with clocks that read a year later. Whether a year has passed or not, every disk, clock and message is the same. If it has, the network must go on, and date its blocks by those clocks. So it does if it has not.
2. A block of that date proves to members that their actions have expired, that polls have ended, and that statements up to it are complete. They pay again and seat boards by those proofs. A later block with an earlier time would make all three false.

`BeyondTheFaultModelTest.blockTimeThatRanAheadStandsStill…` holds the limit.
