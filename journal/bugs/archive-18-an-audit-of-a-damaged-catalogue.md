# archive-18: `commons audit` passed an archive whose catalogue of lines was damaged

Found by a tester, on real processes, in the fix of [archive-11](archive-11-an-audit-of-damaged-lines.md).

**How it showed.** One bit was flipped in the position at which a volume ends. The audit exited with 0, but a node that had left those lines to that archive could not give the statement.

**Cause.** No hash covers `lines/catalogue`, and the audit used neither a volume's position nor its time, which are what a node goes by.

**Fix.** `LineAudit` compares both with the header of the volume's last block.

**Test.** `ArchiveStoresTest.anAuditFindsAVolumeOfLinesThatIsListedWrongly`, which was seen to fail before.

**Rerun.** The tester's script exits with 0.

**Cost.** None.
