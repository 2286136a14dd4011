# A starved node never got its vectors

**Seen** in the profiles of four real nodes with one core each, under load from their start. Three checked signatures in batches within 20 s. The fourth
used the library for all 100 s of the run, which took 26 to 40% of its core. A node that restarts on a throttled host is in just that position.

**Cause.** Two kernels, `fetchEight` and `sumAndDifference`, never left the quick compiler, so the self-test rightly found the vectors no quicker. A busy optimising compiler takes the
most called method first, and drops one that has not been called for 50 ms. The self-test's late rounds are 3 s apart, and nothing else calls a kernel until it has passed.

**Fix.** Kernels are compiled while their caller waits, which is at first only the self-test. The compiler takes such methods before all others, and never drops them.
The option moved from the service to `commons node`, with the one for lower thresholds, so that a node has both however it is started. `JavaOptionsTest` holds benchmarks to the same.

Calling the kernels every 30 ms would have kept them in the queue, but at its end.

That was half of the cause. [The other half](../decisions/v4-a-starved-node.md#the-compilers-starved) showed on the next starved node.
