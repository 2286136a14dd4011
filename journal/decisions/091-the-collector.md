# 091. The collector, and native keys

**The problem.** The first profile of one node of 300 showed G1 stopping it for 30 to 70 ms about once a second. The graph keeps
every event for some 14 s, each with two arrays of 300 references, so much of what is allocated survives and must be copied.

**Native keys first.** Corretto parses the key of each action into a native object, and leaves freeing it to a weak reference
in a linked list. Every one of those survived a collection. In a throwaway loop of 40,000 checks with a young generation of
100 MB, pauses came to 56 to 61 ms; destroying each key after its use, to 23 to 34 ms. The check itself went from 38-40 to
42-47 µs, since it now pays for the freeing. The load generator's two million signing keys are now kept only once they are busy.

**Then the collector.** Half the peak on the development machine, at a load of 50 to 70, one run each
(`--nodes 300 --real-nodes 1 --wan --member-factor 0.1 --rate-factor 0.5`, phases of 12 and 15 s):

| | Stopped | Collector's cores | Memory |
|---|---|---|---|
| G1, aiming at 50 ms | 10.2% of the time | 0.09 | 1.5 GB |
| ZGC, `-Xms3g` | 0.0% | 0.06 | 3.3 GB |

The runner was starved during the G1 run and it carried only half of the load, so that row is no more than a hint.

With four nodes on a quiet machine the graph is small, and the collector hardly matters: G1 with `-Xms3g`, huge pages and
`MaxTenuringThreshold=1` was stopped 0.2% of the time and gave a p99 of 322 ms, against 487 ms with ZGC, once each. Both were
short of processor time for another reason ([092](092-who-checks-which-signature.md)).

**The choice.** ZGC for a node with at least 2 GB of heap and four cores, and G1 below that, where many nodes share a machine.
ZGC uses all the heap that it is given. It gets no huge pages on a stock Linux, so the gain of [021](021-the-state-is-dense-arrays.md)
is given up. That G1 with a large young generation would do as well at 300 nodes has not been ruled out: the run for it failed.

That choice was later reversed: [180](180-a-fixed-heap-touched-in-advance.md).
