# rescue-19: a node that only dials out does not come back from a restart while it lacks a link and the network needs it. Open

Found by a tester.

**How it shows.** Of four real nodes two only dial out, and a third is down. One of the two is restarted, on its own disk. It waits for "1 more peers to say where they stand", and there is no receipt until the third is back. No answer is wrong.
By arithmetic that is so at any size, once as many are down as may be.

**Cause.** A starting node needs the answers of a supermajority, itself included, and those come only over its own links. Its graph cannot [stand in](rescue-12-emptied-behind-a-router.md), since no round ends without it.

**No fix was built.** It takes a signed, fresh answer that a peer passes on. Fewer answers would let a node that was rolled back fork more easily.

**Test.** `TwoBehindRoutersTest.andAfterOneOfTheTwoIsRestarted`, expected to fail.
