# core2-1: After an outage, a ballot that was signed after the close was counted

**Found by** a tester of the core, on real nodes.

**Cause.** A block's time is the median of its events' clocks. Most events of the round that stalled were made before the outage. The node that came back and ended that round put new actions into it, which so got a time from before.

**Fix.** An event carries nothing if its sources are over 2 s older than those of the node's last three events were (`Backdating`). Ages are compared with each other, and not with a fixed limit, since a node whose clock is fast would otherwise never carry anything.
The rule for a block's time is unchanged, so this needs no new version.

**That was not enough,** as a tester of the fix showed. A node that had just started took an age of zero for usual, so with a slow clock it carried at once. If it starts into a stall, its first six events are now empty.
Three were too few: a dead node's old clock counts for four rounds, and with the slow one it made the median. Ages are also taken by the steady clock, which cannot be set back.

**Test.** `BackdatingTest.afterAnOutage` and `evenIfAllRestartAndOneHasASlowClock` fail without their fixes. `aNodeWhoseClockIsFastStillCarries` holds the other side.

**Cost.** After a stall one to three of a node's events are empty, or six if it has restarted. Six after every start left a backlog that failed `ReturnIntoAnOverloadTest`.

**A lying carrier.** [core4-1](bug-core4-1-late-ballots-in-slow-rounds.md) has since closed the gap for ballots whose carrier has a right clock. A Byzantine node could still date its event back. From version 3 a ballot therefore also waits if the poll was closed by the clock of the round's judge,
which descends from every event of the block. `MembersVotesTest.norIfItsCarrierLiesAboutTheTime` was seen to fail without that. A judge with a fast clock can now put off its block's ballots, which are then carried again.

**Left.** The attack still works if the lottery makes a liar the judge of the round that stalled, as `norIfThatLiarIsTheRoundsJudge` shows, which is expected to fail.
No rule that reads only a block's events can stop that. A network that had no outage can order the very same events before the close, and there the ballot must count.
Later events would show the outage, but nodes agree on those only a round later, so every receipt would wait for that. It was not built.
