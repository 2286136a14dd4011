# archive-9: one bad sector stopped an archive's attestations for good

Found by a tester.

**How it showed.** A file of lines could not be read. The archive attested to no blocks from then on, and after a restart wrote no more lines. By reading, so it was with the genesis and the changes of roster.

**Cause.** A read that fails says nothing about the object, so it was tried again for ever.

**Fix.** `FolderStore` tries again sector by sector, and gives zeros for those that still fail. That is damage like any other: it is mended, and where nobody has the object, the rest of it is kept.
A disk that fails as a whole has damaged nothing, so this is done only if the folder takes a synced write before the second try, and after it. Nor are a volume's roots replaced any more because a read of them failed.

**Tests.** `ArchiveStoresTest.aFileThatCannotBeReadIsWrittenAnew`, which was seen to fail before, and `aDiskThatFailsAsAWholeHasDamagedNothing`.

**Rerun.** The tester's script, in which reads of real files give EIO, exits with 0.

**The limit.** A file that cannot even be opened is named in the log, and must be deleted by hand.

**Cost.** Two small synced writes for each read that fails.
