# archive-13: a loss of power could bring back what an archive had deleted

Found by a tester, by reading.

**How it would show.** A damaged page that was deleted for an erasure is there again, until the scrubber comes by. Or a volume of lines passes for whole that was to be written again.

**Cause.** `FolderStore.delete` did not sync the folder.

**Fix.** It does.

**Test.** `ArchiveStoresTest.aDeletionIsSynced`, which was seen to fail before. It sees the sync; no power was lost.

**Cost.** One sync for each object that is deleted: three or so for every 64 blocks.
