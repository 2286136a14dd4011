# operate-11: a rescue stored a block whose evidence a liar had spoiled

Found by a review.

**How it showed.** An honest ledger kept a block that no peer or archive would take from it.

**The cause.** A block's hash does not cover the signature in its evidence of a forgery, and `Remains` did not check that.

**The fix.** It does now, with the roster of the block's epoch.

**The test.** `SpoiledEvidenceTest`.

**The first case again.** That test is the first case.

**The cost.** None.
