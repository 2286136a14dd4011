# operate-3: an offer from an earlier occasion passed for a node's last word

Found by a review. It is a twin of [operate-2](operate-2-a-lying-planner.md).

**How it showed.** The liar put a node's older offer in the place of its new one. Five honest operators signed with no warning, and 126 of 945 receipts were contradicted.

**The cause.** Nothing tied an offer's signature to this rescue, and the others could sign without that node.

**The fix.** That of [operate-2](operate-2-a-lying-planner.md). The node endorses only a plan that names its newest offer, and nobody signs without its endorsement. An old endorsement is of a hash that lacks the signer's own new salt.

**The test.** `RescuePlansTest.anEarlierOfferDoesNotPassForANodesLastWord` and `norAPlanThatAllEndorsedOnThatOccasion`.

**The first case again.** On seven real processes nobody signed, the node that refused then planned, and all 966 receipts were kept.

**The cost.** That of [operate-2](operate-2-a-lying-planner.md). A node that has run since its offer must offer again.
