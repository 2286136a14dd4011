# archive-19: an archive kept the blocks of an epoch that a rescue had abandoned, and attested to them

Found by a tester, on real processes. It is a case that the fix of [archive-16](archive-16-attesting-to-what-a-rescue-gave-up.md) missed, and takes no liar.

**How it showed.** A rescue restarted at block 107. The blocks that it gave up held the end of an epoch, at 133, and the archive had taken them up to 320. It attested to 320, and the ledger released the true blocks.
After the disks had been replaced in turn, of 6,840 receipts from *after* the rescue 519 were contradicted, by lost blocks that a node had read in the archive, and 72 were given by nobody.

**Cause.** A client that knows one end of an epoch is told of no other, so a running archive never heard of the restart. And the lost blocks after that end pass for blocks of the true epoch of that number
([archive-20](archive-20-a-block-of-an-abandoned-epoch.md)), so one that was started again took them back from its own store.

**Fix.** An archive takes a block only if it names the one taken before, and asks again if it does not. Before it attests, it compares its top block with the nodes'. If either differs it is held up, and its log says to start it again.
When it goes back past blocks that were given up, it moves all later segments that are not released to `restarts/`, and deletes the pages since then that are not released. The nodes still have both.

**Tests.** `RescuedArchiveTest.oneThatIsStartedAgainDropsTheBlocksOfAnAbandonedEpoch` and `oneThatRunsThroughItNeitherAttestsToAnAbandonedEpochNorBuildsOnIt`. Both fail without the fix.

**Rerun.** The tester's script, with the archive running throughout, exits with 0: the archive refuses to attest, is started again as its log asks, and goes on. All 3,718 later receipts are given, and the audit passes.

**The limits.** An archive that ran through such a rescue must be started again by hand, and serves the lost blocks until then. The block that it compares with comes from one node, so a liar that has the lost blocks can still deceive it (archive-20).
The log says `archive-attester goes on` between two refusals, which misleads. By reading, a seed that still holds them holds up the archive that copies it.

**Cost.** One more request for blocks with each attestation. After such a rescue nothing more is released until the archives have been started again.
