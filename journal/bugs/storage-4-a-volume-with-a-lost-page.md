# storage-4: after a vote to release, later posts of that volume could not be read, and erasing one stopped the archive

Found by a review.

**How it showed.** Once the nodes had dropped the volume, each read failed with "it lacks the roots of volume 0". An erasure then held the archive up for good.

**Cause.** An archive wrote a volume's `roots` only if it had every page, and a node needs them once it has only the volume's root.

**Fix.** `VolumeRoots` has the roots of the pages that are held, and of the subtrees that are lost. Those come from the proofs of the pages beside a gap, which are fetched again if they are older than the volume's end. The review's trial fix had each page carry its own path; that fetches up to 1,023 pages again, and leaves the pages from before the vote unreadable.

**Test.** `ReleaseVoteTest.aVolumeWithALostPageIsReadAndErasedFromLikeAnyOther`. The review's form of it failed on the old code.

**Rerun.** The review's script on four real nodes now exits with 0.

**Cost.** Format: each entry of `roots` names its place in the tree, which takes 2 KB more for a volume.
