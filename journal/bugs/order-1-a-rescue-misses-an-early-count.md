# order-1: one more event in a liar's offer made a rescue lose a receipt

Found by a review.

**How it showed.** A round was decided by an early count that needed the liar's endorsement. In the rescue it offered a twin of its witness, the plan saved one block less, and all honest nodes signed it.

**The cause.** Of a liar's contradicting endorsements only the first counted, so the count depended on the order of the events. In a rescue no later event makes up for that.

**The fix.** `Endorsements` counts them all, as the rule in ORDER.md always said. An honest creator endorses one fork, so two still never both reach a supermajority.

**The test.** `EarlyCountInARescueTest`. `HostileNetworkTest`, with its long cases, still agrees with the naive twin.

**The first case again.** On four real processes, with the new steps of the rescue, the payment is kept.

**The cost.** Nothing without forks. With them a round may be decided sooner, never differently.
