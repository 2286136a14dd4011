# Small packets after any stall

**Seen** among 300 real nodes in `crashes.json`: 3,768 times a node said that a peer "now gets small packets", on paths that carried 60,000 bytes. Each such link then kept
segments of 1,024 bytes for as long as its caller ran.

**Cause.** One stall, and one call that succeeded after it, [were taken for proof](../decisions/v4-faults-in-operation.md#a-small-mtu). A peer that is paused, or too busy for a handshake, gives both.

**Fix.** Over a narrow path the next link stalls too, as soon as the lost message is sent again. So small packets are tried at once only if the link stalled within 5 s of its making, or if
it heard its peer while its own segments went unacknowledged. Older links and handshakes must stall three times with no outage between, since a lost message may never be asked for again.
A path that narrows under an old link may so cost one or two stalls more.

TCP's own counters cannot tell the cases apart: to the receiver, a sender whose long segments are lost looks just like a paused one.

**Tests.** `DialerTest.aPeerThatWasOnlyPausedOrBusyKeepsItsLargePackets`. `MeshTest`'s narrow path is unchanged. The run among 300 was not repeated for this.
