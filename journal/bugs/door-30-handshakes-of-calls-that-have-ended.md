# door-30: a stranger filled a node's heap through the peers' port

Found by a tester.

**How it showed.** Well formed TLS hellos, each followed by a hang-up, ended a node with the shipped heap in 25 s. With small hellos and one node down, a restarted peer could not link, and there were no receipts. One prefix was enough.

**Cause.** Each hello queued a step for the thread of the handshakes. `Strangers` bounded the open calls, but a closed call's step stayed in the queue, with its engine, and ahead of the peers'.

**Fix.** A call that ends takes its steps out of the queue. The clients' port already did so.

**Test.** `StrangersHellosTest.aCallThatEndsLeavesNoWorkBehind`, seen to fail without the fix. The tester's two attacks were run again: under 125,000 calls the old generation stayed at 31 MB, and the restarted peer linked during the flood.

**Cost.** None.
