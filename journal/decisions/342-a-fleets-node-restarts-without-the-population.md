# A fleet's node restarts without drawing the population

**Problem.** On 300 real nodes a killed one took 11 s to start, and about half of that seemed to pass in `fleet node`, before the node's own process existed.
That made `crashes.json` look worse than the node is.

**Cause.** To learn three small things (the network's name, the size of the heap, and whether this node must lie), every start drew all 2 million members'
co-ops, spaces and ranks, and then collected the garbage.

**Choice.** The name follows from the workload alone. The founding leaves the other two in its marker file. A node that has lies to act out draws the population after it has started its process.

From the command to the child process, for `crashes.json --nodes 300` on four cores of a busy machine, three times each: 2.9, 2.5 and 2.4 s before; 1.0, 1.1 and 1.0 s after. The rest is
the `commons` script, one JVM's start and reading the workload. It was not measured on separate machines, where the processors were slower and shared with a node under load.
