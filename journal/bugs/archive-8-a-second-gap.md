# archive-8: only an archive's first gap got its lines

Known from the project's own documents.

**How it showed.** After two votes to release, an archive got back every block of both gaps. No statement reached across the second, though the archive held that period.

**Cause.** An account's lines go on from its chain, and the tables of chains that were saved after a gap know nothing of the lines in it, even once those are written.

**Fix.** Before it writes a volume again, it takes the newer chains from the volumes of the gaps that are filled. It asks the nodes only for an account that may have had lines in a gap which is still open.
If they cannot say, that gap waits until another is filled or a node comes back.

**Tests.** `ReleaseVoteTest.everyGapGetsItsLinesWhenItsBlocksTurnUp`, which was seen to fail before, and `LineArchiveTest.twoGapsAreFilledInAnyOrder`.

**The limit.** Where an account stood after an open gap is a hash of lost lines. If nobody has it, nobody can write its later lines.

**Cost.** Writing a volume again reads the volumes of the filled gaps before it.
