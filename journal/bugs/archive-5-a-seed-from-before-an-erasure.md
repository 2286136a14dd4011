# archive-5: one erasure made a seed useless for that page

Found by a tester.

**How it showed.** The only required archive lost its disk, and was started with its backup as `--seed`. One post had been erased since. It stopped at that page for good, and a vote to release then gave up the 255 other posts, which the seed had.

**Cause.** A seed's page that still had an erased text was refused. Only a node can prove a page anew, and the nodes could read it only from this archive.

**Fix.** If the archive has no sound page of its own, it stores the seed's without the erased texts. The nodes read that, and give it back with a proof.

**Test.** `ArchiveFaultsTest.aSeedsPageIsOfUseThoughOneOfItsPostsWasErasedSince`, which was seen to fail before.

**Rerun.** The tester's script exits with 0.

**Cost.** Such a page is written twice.
