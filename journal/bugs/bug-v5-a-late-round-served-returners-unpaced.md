# A late round served all returning nodes at once

**Found by** a model that reviewed the design. With 99 peers asking for two chains each, a node queued 2 MB if its round was 399 ms old, and sent 48.7 MB at once if it was 401.

**The cause.** A late round lifted the pacing of old events for everybody, in case it waited for the asker. Only each peer's bytes were limited, and a node that had just started took a slow round for a call.

**The fix.** [Only voters are served unpaced](../decisions/v5-who-is-needed.md), and the total is bounded. It costs this: while hardly a seat is spare, nodes of a large network catch up from a fifth of each voter's link, where they had up to four fifths.

**Tests.** `EventServerTest`, whose three cases failed before, and `QuorumTest#aNodeThatIsStartingIsNotAwaitedInASlowRound`. The mutant is `returners-pull-unpaced`.
