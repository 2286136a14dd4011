# archive-15: an unreadable file of a volume's roots stopped an archive's attestations for good

Found by a review, in the fix of [archive-9](archive-9-a-bad-sector.md).

**How it showed.** With a bad sector under `posts/0000000/roots`, the archive's check of its store never got past that volume. It attested to no page from there on, and checked nothing else any more, though it had every page from which the roots are made.

**Cause.** Stored roots can know more than the pages do: they may be all that proves the sound posts of a damaged page. So they are read before they are replaced, and a read that failed was tried again for ever.

**Fix.** Roots that the disk will not give are replaced if the new ones prove every page that is stored, which is also what `audit` asks of them (`Curator.isToReplaceStored`).

**Test.** `ArchiveStoresTest.rootsThatCannotBeReadAreWrittenAnewUnlessAPageNeedsThem`, which was seen to fail before.

**Twins.** By reading, every other object that an archive reads is replaced already if it can be had whole.

**The limit.** Unreadable roots are left alone while they may be the only proof of a damaged page that nobody else has, since the error may pass ([archive-14](archive-14-zeros-for-a-failed-read.md)). The archive names the file. It still does not start while it cannot read `progress` or `gaps` ([storage-22](storage-22-unread-progress.md)).

**Cost.** None.
