# archive-11: `commons audit` passed an archive with damage beside its lines

Known in part from the project's own documents.

**How it showed.** With a bit flipped in an index, a table or the chains after a gap, the audit passed. The archive could then not give some statements.

**Cause.** The audit held the lines against the blocks. No block vouches for those other objects.

**Fix.** It also checks every volume against the hashes that the archive wrote with it.

**Test.** `ReleaseVoteTest.anAuditFindsDamageAnywhereInAVolumeOfLines`, which was seen to fail before.

**The limit.** A liar can write hashes to match. It gets its statements refused, as it could by giving none.

**Cost.** An audit reads the lines twice.
