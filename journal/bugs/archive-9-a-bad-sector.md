# archive-9: one bad sector stopped an archive's attestations for good

Found by a tester.

**How it showed.** A file of lines could not be read. The archive attested to no blocks from then on, and after a restart wrote no more lines. By reading, so it was with the genesis and the changes of roster.

**Cause.** A read that fails says nothing about the object, so it was tried again for ever.

**Fix.** A volume of lines with a file that the disk will not give is written again, like a damaged one, unless the catalogue cannot be read either. So are the catalogue, the genesis and the other small objects, whose content the archive knows.
Nor are a volume's roots replaced any more because a read of them failed. The first fix lost data, and is gone: see [archive-14](archive-14-zeros-for-a-failed-read.md).

**Test.** `ArchiveStoresTest.aFileThatCannotBeReadIsWrittenAnew`, which was seen to fail before.

**Rerun.** The tester's script, in which reads of real files give EIO, exits with 0.

**The limit.** An unreadable segment or page that nobody else has is left alone, since the error may pass. The archive names it, and attests only to what comes before, until it can be read or is deleted. It does not start while it cannot read `progress` or `gaps`.

**Cost.** A read that fails for a moment can have a sound volume written again.
