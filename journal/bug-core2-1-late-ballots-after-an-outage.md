# core2-1: After an outage, a ballot that was signed after the close was counted

**Found by** a tester of the core, on real nodes.

**Cause.** A block's time is the median of its events' clocks. Most events of the round that stalled were made before the outage. The node that came back and ended that round put new actions into it, which so got a time from before.

**Fix.** An event carries nothing if its sources are over 2 s older than those of the node's last three events were (`Backdating`). Ages are compared with each other, and not with a fixed limit, since a node whose clock is fast would otherwise never carry anything.
The rule for a block's time is unchanged, so this needs no new version.

**Test.** `BackdatingTest.afterAnOutage` fails without it. `aNodeWhoseClockIsFastStillCarries` holds the other side.

**Cost.** After a stall, a node's first one to three events are empty.

**Left.** A Byzantine node can still put a late action into the round that stalled.
