# order-12: behind thin uplinks a hoard stopped the rounds for minutes

Found by the random seeds, as 82003704.

**How it showed.** Four nodes were told an uplink of 0.76 Mbit/s. A liar gave each a heavy hoard, and no round ended in the two minutes after the healing. The hoards were moving all the while.

**The cause.** A node built on a whole pledge, 12.6 MB among four, however long it would take to hand that out.

**The fix.** Under 20 Mbit/s it builds on less, in proportion, down to one longest payload. What it takes from others is as before.

**Tests.** `AvailabilityTest.behindAThinUplinkItBuildsOnLess`, and the seed, in `FailedSeedsTest`. Its plan, under eleven seeds, took up to 115 s just before this fix, and 31 to 39 s with it.

**Cost.** Such a node needs its peers' confirmation sooner, if they make heavy events. One that was told more than it has gains nothing.
