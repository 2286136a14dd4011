# core4-1: While rounds were slow, late ballots were counted

**Found by** a tester of the core, on real nodes. With one node down and another's link flapping, 4 of 20 ballots that were signed 3 s after their polls' ends were counted. All clocks were right, and nobody lied.

**Cause.** A block's time lags by as long as its round has taken. The fix of [core2-1](bug-core2-1-late-ballots-after-an-outage.md) holds actions back only until such a lag has become usual.

| Option | |
|---|---|
| Never carry actions in a slow round | A slow network would order nothing |
| Refuse a ballot by its carrier's clock | One liar could void anybody's ballot |
| **Give it no position by its carrier's clock** | The same ballot still counts in another event |

**Fix,** from version 3. A ballot takes no position if its poll is open at the block's time, but closed at the time of the event that carries it (`LateBallots`). Its node carries it again, and a later block refuses it.

**Tests.** `MembersVotesTest.aBallotThatWasCarriedAfterTheClose…` and `aFastClockHoldsBackOnlyItsOwnCopy…`, both seen to fail. The tester's script passes.

**Cost.** A node whose clock is fast by some time cannot get ballots counted for that long before a poll closes. Its members' clients must ask another node.

**Other deadlines** still go by block time alone. An action's expiry is defined so, and its proof of having expired holds. An invitation can be taken up, and an objection made, as much too late as the block lags.

Version 4 replaces this by [running time](../decisions/v4-running-time.md).
