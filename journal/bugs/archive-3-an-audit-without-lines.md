# archive-3: `audit` passed an archive that had lost its lines, and a flipped bit in `genesis` kept one from starting

Found by a tester.

**How it showed.** Without `lines/`, the audit said that nothing differed. Without `progress` too, it checked no block, and passed a damaged one. And with one bit of `genesis` flipped, the archive took its store for another network's.

**Cause.** A missing catalogue or progress counted as an empty one, as in a new archive. The genesis was the only sign of whose store it is.

**Fix.** `progress`, which has a checksum, now also names the network and says how far the lines go. The audit fails if they fall short of that, or if there is no `progress`, and says so. The archive goes by `progress` first, and mends `genesis`.

**Tests.** `ArchiveFaultsTest.anAuditFailsAnArchiveThatHasLostItsLinesOrItsProgress` and `aGenesisWithAFlippedBitIsMended...`, which were seen to fail before.

**Rerun.** The tester's script is content with all its cases but that of a sound archive without `progress`.

**Cost.** The format of `progress`, and up to one more write of it for each segment. An archive cannot be audited before it holds its first segment or page. The tester wanted a sound one without `progress` to pass; but nothing then says where it should end.
