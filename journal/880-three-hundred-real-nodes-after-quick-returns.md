# 880: Three hundred real nodes, after the work on returns

## The first run

**The questions,** written before the run.

1. In [780](780-three-hundred-real-nodes-again.md), 99 restarted nodes needed a minute to sign again, and that was the p99 of `crashes.json`. Starting, fetching and replaying are now quicker. Are 99 nodes that return at once back before the next fault?
2. Do the early block and the quicker change of epoch gain on real machines what they gain in the simulator, healthy and with 99 liars?
3. Does a final check run to its end?

One machine cannot say. It can restart one real node at the peak, but not 99 that draw on the same 201, and the simulator has missed every earlier cause. The set-up is that of 780.
