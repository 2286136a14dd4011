# order-8: one liar and one restart of an honest node stopped the network for good

Found by a tester, in the fix of [order-2](order-2-a-hoard-beyond-a-sponsors-means.md).

**How it showed.** On four real processes, a liar gave node 0 a hoard just under one pledge, whose events named old parents. Node 0 built on it, and was restarted before its peers had it. They never took it.

**The cause.** What fitted a pledge before a start need not fit after it: under a higher floor the same events cost more, and confirmations are forgotten. The node then pledged its newest events, and took the rest
to be confirmed, which nobody else backed.

**The fix.** It no longer guesses. It lists all of that creator's events as doubted, and the taker charges to the pledge only those that peers do not back.

**Test.** `AvailabilityTest.whatARestartedNodeCannotPledgeIsTakenAllTheSame`. The script that showed it now passes, with 215 events taken on a pledge.

**Cost.** One more list in `Ancestors`, and 5 s for each page of doubted events that nobody backs. Since [order-9](order-9-a-restart-backs-junk.md) only a node that has lost its log needs that.
