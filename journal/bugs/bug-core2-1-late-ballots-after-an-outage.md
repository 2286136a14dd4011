# core2-1: After an outage, a ballot that was signed after the close was counted

**Found by** a tester of the core, on real nodes.

**Cause.** A block's time is the median of its events' clocks. Most events of the round that stalled were made before the outage. The node that came back and ended that round put new actions into it, which so got a time from before.

**Fix.** An event carries nothing if its sources are over 2 s older than those of the node's last three events were (`Backdating`). Ages are compared with each other, and not with a fixed limit, since a node whose clock is fast would otherwise never carry anything.
The rule for a block's time is unchanged, so this needs no new version.

**That was not enough,** as a tester of the fix showed. A node that had just started took an age of zero for usual, so with a slow clock it carried at once. If it starts into a stall, its first six events are now empty.
Three were too few: a dead node's old clock counts for four rounds, and with the slow one it made the median. Ages are also taken by the steady clock, which cannot be set back.

**Test.** `BackdatingTest.afterAnOutage` and `evenIfAllRestartAndOneHasASlowClock` fail without their fixes. `aNodeWhoseClockIsFastStillCarries` holds the other side.

**Cost.** After a stall one to three of a node's events are empty, or six if it has restarted. Six after every start left a backlog that failed `ReturnIntoAnOverloadTest`.

**Left.** [core4-1](bug-core4-1-late-ballots-in-slow-rounds.md) has since closed the gap for ballots whose carrier has a right clock. A Byzantine node can still date its event back, and put a late action into the round that stalled.

No rule of the ledger can stop that. Let an honest node make the same event before the close, and be cut off with it until the outage ends. The block then orders the very same events, and so does one of a network that had no outage at all, in which the ballot must count.
Only events that descend from the carrier's show the outage. The judge is one, but may be a liar's too. To take a block's time from the next round's events would change the ordering rule, and make every receipt a round later. That was not built.
`MembersVotesTest.norIfItsCarrierLiesAndTheStallBeganJustBeforeTheClose` is expected to fail.

**A failed attempt.** 62e98824 also held a ballot back by the clock of the block's last event, which we took for the judge. A tester showed on real nodes that it changed little (attack7-1): a judge is ordered only by a later round, and our test had put one into the block by hand. It is undone.
That run also shows that a carrier whose clock stood still during the outage is enough.

## The judge's clock

**Fix,** from version 3. `OrderedRound` carries the judge's time, and a ballot takes no position if its poll was closed by then. A prepared block is taken up only under the same time of the judge. A replay needs none, since the body holds only what took a position.

A late ballot under an honest judge is the same round as a timely one under a lying judge. So the judge is believed only if the block is at least 20 s before the close. A node carries a ballot again after six rounds, and in the last 20 s no judge can hold it back.
A forwardee is no longer blamed for a ballot that came to nothing, or lying judges could have made a busy node shun its honest peers.

**Tests.** `MembersVotesTest.norIfItsCarriersClockStoodStill` and `lyingJudgesCanDelayABallotButNotMakeItLate`, and `MempoolTest.aBallotThatCameToNothing…`. The first two fail if a prepared block's key lacks the judge's time, and the third if ballots are blamed. The naive twin checks the judge's time.

**On real nodes the gain was not shown.** One of four was down, and another was paused with both its clocks until after the close, and then given the ballot. Of the stalls that began 20 s or more before the close, 3 of 11 counted it before the fix, and 1 of 11 after.
That is too few to tell the two apart, and the ballot often missed the stalled round. Of the later stalls, none of two counted it before, and two of three after. Six more trials got no verdict from an overloaded machine.

**Cost.** A lying judge, or one with a fast clock, delays its block's ballots by six rounds. If those take over 20 s, a ballot can miss the close by that.

**Still open:** the stall began in the last 20 s, or the judge's clock is wrong too. With three nodes running, the carrier is itself the judge of one round in three. Only a later round's events could close that.

Version 4 replaces this by [running time](../decisions/v4-running-time.md).
