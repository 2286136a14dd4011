# k-89: One liar could use up a node's share for relaying

**Found by** reading. This part is mended, and the rest is open.

**Cause.** All peers drew on one bucket, in the order of their asking.

**Fix** (`LinkShare.Part`). While that is empty, each peer that has ever asked may still use an equal part of its rate. The bucket is charged for that too, so the sum stays within the rate.

**Test.** `RelayShareTest`, seen to fail. It has the real door in simulated time. No real liar was run.

**Cost.** A burst can be twice as long, a fifth of a second of the share.

**Open.**

- Junk that is handed to an honest node has it taken for costly. [Screening it was tried](bug-k-84-floods-that-stay.md), and failed. `ReplayedBatchesTest.norForTheRivalsThatItIsHandedToCarry` is expected to fail.
- Liars' own junk adds to the wait, which `JunkAtThePeakTest` bounds. [order-15](order-15-well-signed-junk.md) has what was tried.
- A lying archive can use as much of the ration as an honest one ([archive-4](archive-4-a-wasteful-archive.md)). No fix was tried, and no test shows it.
