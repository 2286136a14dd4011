# clients6-5: A mirror on a slow link never caught up, and blamed its key

**Found by** a tester of the clients, on real nodes. Only its own node trusted the mirror's key, and one answer took 6 s over 2 Mbit/s.

**Cause.** After 2 s the Java client asked the other nodes too. Their refusals, which were right, ended the read.

**Fix.** For a client that reads blocks, as only operators and trusted readers can, no refusal ends a read until the first listed node has failed too. The manual says to list one's own node first.
Waiting for every open request, as TypeScript does, was not chosen: one silent node would add 40 s to each refusal that a member's command expects.

**Left.** A mirror of single accounts reads no blocks, so it gains nothing if it relies on such trust. Its failed reads are made again.

**Test.** `LyingNodeTest.theOneNodeThatTrustsAReaderOfBlocksIsAwaitedThoughAllOthersRefuse`, which was seen to fail. Its first form listed one refusing node three times, and passed without the fix.
