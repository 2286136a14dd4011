# k-64: Among 300 nodes, liars may be able to fill a node's heap

Open. **Found by** calculation ([620](620-one-allowance-against-hoards.md)). No run has shown it.

**Cause.** Three limits add up: 128 rounds of full payloads (1.3 GB), an allowance of forks for each pair of a peer and a forker (1.2 GB), and each liar's buffer (0.6 GB). With names and backed forks it is 3.6 GB, in a heap of 3 or 4 GB.

**Why it is not mended.** No attempt was built. A cap on the sum would be a deadlock, since progress rests on every honest peer's allowance. An allowance has room for just one longest event, which must hold a longest post.
Fewer rounds of payload would change what peers accept from each other, and save 0.7 GB at most. The real fix is to keep forks' payloads only in the event log, and read them back if they are ordered or pulled.

**Test.** `WorstCaseMemoryTest.andAmong300`, expected to fail. It repeats the calculation from the limits.
