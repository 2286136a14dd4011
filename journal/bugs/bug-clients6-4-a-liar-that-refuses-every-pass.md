# clients6-4: One liar made the Java client ask it until memory ran out

**Found by** a tester of the clients. A node answered everything with *no pass*. A mirror sent it 430,000 requests in 90 s, and ended with `OutOfMemoryError`.

**Cause.** After a refused pass the client reads the node's time, in case its own clock is behind. That read had a pass too, and its refusal began the next.

**Fix.** The read of the time never asks for the time. The TypeScript library sends it without a pass, and was sound.

**Test.** `LyingNodeTest.aNodeThatRefusesEveryPassIsAskedForItsTimeOnce`, which was seen to fail.
