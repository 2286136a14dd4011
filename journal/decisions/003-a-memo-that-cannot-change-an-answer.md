# A memo that cannot change an answer

**Problem.** A simulator of 300 nodes would pay about 40 µs and 1,920 bytes for each event at each node: 17 GB for
30,000 held events. But if it shared too much, its nodes would agree only because they were one node.

**What is shared.** Only pure functions: an event's view of its ancestors, keyed by its hash, and a round's sequence,
keyed by the judges of every round since the cut. Each node checks for itself that it holds the parents, and holds its
own elections. A view made at a node's floor is unchecked and lacks the round before, so it is not shared;
`lab/mutants/memo-keeps-floor-views.patch` shows that the tests notice if it is.

**How long.** A cache of fixed size (not built) could drop the fork numbers that held views still use. Instead each
round has a page that the nodes holding that round keep alive, and the memo refers to it weakly. It is as large as what
the nodes hold, and needs no setting.

**Measured** with `lab/microbench OrderBenchmark.addWithSharedMemo` (a roster of 300; 100 nodes take turns on one
thread, on a busy machine): 5.2 µs per node and event at first, and 3.4 µs at 9872cfb, both including a hundredth of
the shared work. The aim was 1 to 3. A node's own memory is 61 bytes per held event. A roster of 1,000 was not measured.
