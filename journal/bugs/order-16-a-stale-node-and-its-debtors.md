# order-16: a node that had fallen behind would not build on its honest peers

Found by reading, after seed 11082884 ([480](../decisions/480-seeds-that-aim-at-the-pacing.md)). It was not known whether a liar could do it without a fork.

**How it showed.** In a unit test only. A liar of four is left out for its unchecked items, and has not forked. The two honest peers are in debt for sponsoring those, and end rounds with its help. The node then chooses neither, for as long as that goes on.
It cost only time: a round that needs the node is soon stuck, and then all are pardoned.

**The cause.** Deep debtors are pardoned only if that makes a supermajority of fresh creators, and a node whose own event was stale did not count itself. So it stayed stale.

**The fix.** Such a node pardons all fresh creators that it does not leave out, if they are too few.

**Test.** `TipsTest.aNodeThatHasFallenBehindBuildsOnItsDebtorsIfItHasNobodyElse`, which fails without it.

**Cost.** That node may build on a liar that is in debt, within its pledge.
