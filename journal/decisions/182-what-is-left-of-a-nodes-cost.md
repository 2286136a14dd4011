# 182. What is left of a node's cost

**The aim** was 2.2 cores for one node of 300, which would leave room for slower processors. **It is missed:** 3.09 became 2.57 and
2.73, in longer runs, and with other changes between. The collector ([180](180-a-fixed-heap-touched-in-advance.md)) and the compiler
([181](181-compile-less.md)) account for 0.3 of that. BENCHMARKS.md has the table of threads.

**Signatures are 1.25 cores**, with the events' own. A check takes 36 µs in a plain loop, and a profile puts nine tenths of its time in
Corretto's native check and 4% in parsing the key, so keeping parsed keys would gain little. Only a batch verifier would. None was found for Java, and a
wrapper around Rust's would put a second language into the node.

**The rest is flat.** In a profile at 16,000 actions a second, no method of ours on the replica's thread had more than 0.035 core. The
thread waits for memory: it went from 0.35 to 0.5 core as other work on the machine grew, while the signatures stayed as they were.
About 0.8 core (replica, links, log) follows the number of events and not of actions, so the pace is a larger lever than any code.

Small things that were done, in `49c9a00`. They were not timed apart, and most are below the noise of the machine.

- The log finds parents in a flat table and not a hash table. Its thread went from about 0.055 to 0.045 core.
- The links' and the API's loops let their inputs gather, for 3 ms at 300 nodes and for 2 ms. The guess was a tenth of a core. The time
  in `epoll` did fall, but at that load the threads' totals did not move measurably.
- A tree's inner node is hashed in one call, and a hash is encoded in one step.

**Not tried.** Merging an event's freshest parents first would skip more of the others, but the order decides ties between forks, so
it needs a second path through the rule, for perhaps 0.05 core.
