# operate-27: a proposal to seat a node under a former id did not say whose members it would get

Found by a tester, by reading.

**How it showed.** `status` said only how many nodes there would be.

**The cause.** A co-op is its id, and outlives its seat, so that it can come back. The words left that out.

**The fix.** They say that the co-op exists already.

**The test.** `ReplacementWordsTest.oneThatSeatsANodeUnderAFormerIdSaysWhoseMembersItGets`, which fails without the fix.

**The cost.** None.
