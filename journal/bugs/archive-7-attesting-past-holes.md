# archive-7: an archive that was put back from a copy attested past its holes

Found by a tester, by reading.

**How it showed.** With a segment and a page missing below its `progress`, as in a copy that was made while it ran, the archive attested to both. The nodes could then drop them before the scrubber came by.

**Cause.** A start believed `progress`.

**Fix.** Before it attests, the archive sees that every segment and page is there which is not yet released, and which it has not looked for since its start, and fetches those that are not. Damage inside an object is still the scrubber's to find, and lines can be written again from the blocks.

**Test.** `ArchiveFaultsTest.itFillsItsHolesBeforeItFirstAttests`, which was seen to fail before. A tester read that the first fix passed over the check while the scrubber was stuck. That exception is gone, and `andAlsoWhileItIsStuckAtASegmentThatNobodyHas` was seen to fail with it put back.

**Cost.** One look at the store for each unreleased segment and page at every start, and for each new one. That is a few where archives work, but can delay the first attestation for hours in a bucket if nothing has been released for weeks.
