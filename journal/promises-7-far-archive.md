# promises-7: with an archive 30 ms away, no action of the last hours was found by its number

Found by the check from outside. **It is mended only in part, and is still open.**

**Cause.** Only final volumes of lines were bisected. The up to 62 newer ones were walked one after another, at three reads each, and the walk gave up after a second.

**Fix.** They are searched side by side, sixteen at a time, in reads of at most 256 KiB so that a lying archive cannot fill the heap.

**Test.** `LineArchiveTest.anActionIsSoughtInAllVolumesThatAreNotFinalAtOnce`, which fails with one at a time.

**Rerun.** `outside.js run --seed 9189 --nodes 4 --seconds 40 --rate 400 --trial far-archive` still fails, on a machine with five times more work than cores. By its position the action came in 1.5 s. By its number, and sent again,
it did not come in 120 s: the nodes said that the connection's line for the archives was full. That line of 256 is served one question at a time, each takes some twenty round trips, and the run's other members put about four a second into it.
`FarArchiveTest`, which is expected to fail, shows the line. Left to try: several turns at once for one connection, keeping an archive's catalogue and indexes between questions, and dropping questions that have waited too long.

**Cost.** One search may make some 190 short reads of an archive.
