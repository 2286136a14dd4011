# storage-17: `commons audit` failed every honest archive that came after a vote to release

Found by a review, and as promises-11 by the check from outside.

**How it showed.** "the archive fails at the statements' lines: an account's lines do not follow one another".

**Cause.** The audit asks no node, so it knew nothing of the vote, and demanded every segment, page and line.

**Fix.** Before it leaves anything out, an archive stores a proved answer to the governance query. The audit excuses what is missing up to that reach and nothing above it, and names it. An account's lines may leap once over each gap. The chain that they leap to cannot be checked without the state, and the audit says so.

**Test.** `ReleaseVoteTest.bothSidesOfAGapAreFoundAndAuditedAndTheGapIsNamed`, and the audits in the others. The review's form of it failed on the old code.

**Rerun.** The review's script on four real nodes (a vote, an archive whose node lacks the first blocks, then new disks for all) now exits with 0, with the audit passing. So it did in the one run of the check from outside that had a gap and came as far as the audit (see storage-3).

**Cost.** Format: the object `waiver`.
