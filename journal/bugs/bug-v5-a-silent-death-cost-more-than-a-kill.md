# A silent death cost seconds more than a kill

**Found by** a model that reviewed the design, by reading.

**How it showed.** Simulated, among 16 nodes: one had dropped out of the graph, and five others fell silent with their links open. The next round took 3,160 ms, and 969 if they were killed. Slow nodes that were needed sat out for 1.4 s.

**The cause.** Spare seats were counted by links, or by the last five rounds. And the node that came back pulled a third of its events from the silent, and waited for each timeout.

**The fix.** [One class counts the voters](../decisions/v5-who-is-needed.md), by links, rounds and time. Those that are gone are asked last. The round now takes 872 ms, and 876 after a kill.

**Tests.** `NoSeatToSpareTest`, of whose five cases four failed before, and `QuorumTest`. The mutant is `the-silent-are-counted`.

**A fault of this fix.** Silent peers were at last avoided only by a node that the others waited for. In a round that is stuck for everybody, nodes then asked paused peers again, and the scenario `hoard-after-pause` missed its limit of 4,500 ms
with a p99 of 4,653 (simulated, one seed). They are now also avoided while the peers are stuck, which gives 3,555. Avoiding them whenever the node is needed gave the same, and changes more.
