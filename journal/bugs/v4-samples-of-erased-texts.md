# attack11-1: An older mirror kept samples of erased texts

**Cause.** [k-94's fix](bug-k-94-erased-texts-that-stay.md) turned PostgreSQL's statistics off only for a new database. In one that version 2 had made, its own rewrite sampled the texts into the catalogue, where they outlived their erasure.

**Options.** Moving that line to the step for version 3 was the first idea. It misses every mirror that has taken that step already, and turning statistics off leaves the old samples for ever.

**Fix.** At each start the mirror looks at the column itself. It turns the statistics off, and drops those that exist by giving the column the type that it has, which an owner may do. PostgreSQL refuses that if somebody has made a view of the column.
It then deletes the catalogue's row, which only a superuser may, and otherwise warns at each start. The next rewrite of `posts` also rewrites the catalogue's file, if the mirror's user owns the database.

**Test.** `MirrorTest.norDoesItStayAmongTheSamplesOfAnOlderMirror` searches all of a real server's files, for tables put back as versions 2 and 3 left them. It was seen to fail.
