# order-13: a node that had forked could not hand on its members' actions

Found by the scenario `liars`, whose `healthy-p99` drifted to 1,810 ms against a limit of 1,800.

**How it showed.** Most of that slowest hundredth were actions that entered at liars after their lies had ended. An honest node that forks after a [rollback](known-2-an-undeclared-rollback.md) is in the same place.

**The cause.** A node forwards only to peers that push their events to it, and nobody pushes to a forker. It put the actions into its own events, which nobody builds on, and each member had to ask another node.

**The fix.** A node that knows of its own fork forwards to any peer whose events keep up.

**Test.** That scenario, which now has 1,532 ms. It is only as sharp as its limit.

**Cost.** None that `liars`, `fork` or `fork-bomb` shows, but for 40 Mbit/s instead of 38 in the last without suspension.
