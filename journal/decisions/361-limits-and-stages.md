# 361. Scenarios with limits, and the stages of the wait

## Limits

**The problem.** Of 22 heuristics that were switched off one at a time, 16 left every test green, though one was worth 2.5 times the p99 under liars. Tests checked promises, and nothing checked figures.

**The choice.** A scenario is a text file with limits, and `./commons sim --check` compares them with the median of three seeds. A plain `--scenario` ignores them, because its exit code
says whether the promises were kept. The other way, a JUnit test for each figure, would have put ten minutes of processor time into `./commons test`.

| Size | Processor time for all scenarios | |
|---|---|---|
| 300 nodes, the full peak | about 14 hours for one seed | by hand, on other machines |
| **31 nodes, a peak of 10 s at a quarter of the rate, three seeds** | about a quarter of an hour | The busiest node still has to forward. |

**What 31 nodes miss.** Their processors are idle. `hoard` and `weak-uplink` keep their limits there, and both collapsed at 300 ([360](360-an-honest-simulator.md)).

**What is noisy.** Any change shifts all that a seed does. When the clients' code was replaced by the benchmark's, the medians of p50 and of p99 over all actions stayed within their 15%, but `healthy-p99` under liars
rose by a fifth, with the same replica. The limits were then taken again. Before blaming a change for that figure, try more seeds.

## Stages

The simulator could have followed every action through every node, as a first experiment did. But a real node knows only what it sees itself, and the two must give the same stages.
So both use `StageTimer`, which samples one action in 64 and takes the time at which an event carried it from that event's own header. A wrong clock there moves time between the first two stages, and nowhere else.

**What failed.** It first searched the newest blocks once for each sample. After a stall, with 100,000 actions in a block and hundreds of samples waiting, that kept one thread of a simulation busy for minutes, and would have
held up a real replica too. It now reads a block at most once.

**Answers behind socket buffers.** Clients' answers first went straight into the uplink's one queue, so a node with more to answer than its link could carry delayed its events without bound.
A real socket takes 64 KB. Shared connections now wait behind eight such buffers; a device has a socket of its own.
