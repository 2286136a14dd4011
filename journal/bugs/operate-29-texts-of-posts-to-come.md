# operate-29: a copy of the founding state could bring texts for posts that were still to come

Found by reading. It is a twin of [storage-7](storage-7-a-flipped-bit-in-a-founding-copy.md).

**How it showed.** Such a copy was taken in. A node that follows blocks would have taken the text for the post's, and given up its ledger at the first read; that part was not run.

**The cause.** The check hashed the posts that the genesis names, and looked no further.

**The fix.** A copy with anything beyond them is damaged.

**The test.** `FoundingCopyTest.soIsATextForAPostThatIsStillToCome`, which fails without the fix.

**The cost.** None.
