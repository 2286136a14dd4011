# rescue-7: an emptied node counted itself among those who knew how far the network had come

Found by `DoubleSignModelTest`. It is what was left of [operate-1](operate-1-emptied-nodes-as-witnesses.md).

**How it showed.** Of four nodes one lies, one is far behind, and one loses its disk. The liar and the stale node tell it of an old round, the liar shows it the next three, and it signs a slot again. The three are a supermajority.
That is one fault beyond the bound, but inside what is promised of lost disks, and a rescue rests on such a node having signed nothing twice. It was seen in the model only, with the real guard.

**The cause.** The guard waited for a supermajority of answers, less its own. Its own is worth nothing if it has forgotten.

**The fix.** A node on an empty or old disk needs a supermajority of others. It cannot sign before so many have moved on anyway.

**The tests.** `DoubleSignModelTest.noHonestNodeForksThroughAChangeOfEpoch`, which failed without the fix, and `DoubleSignGuardTest.aNodeThatHasForgottenNeedsASupermajorityOfOthers`.
Two older cases there had an emptied node sign on two answers of four: one gained a third answer, and the other, which is about a false claim, has an original disk.

**The cost.** Such a node needs links to a supermajority, one more than before. Of four nodes it needs all three, so if it and another only dial out, one of them had to take calls until it had signed. That was [rescue-12](rescue-12-emptied-behind-a-router.md), which is mended.
