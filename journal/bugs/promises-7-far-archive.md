# promises-7: with an archive 30 ms away, no action of the last hours was found by its number

Found by the check from outside.

**Causes.** Only final volumes of lines were bisected. The up to 62 newer ones were walked one after another, at three reads each, and the walk gave up after a second.
With that mended the trial still failed: a connection's questions went to the archives one at a time, each for some twenty round trips, so four a second filled its line.

**Fix.** The volumes are searched side by side, sixteen at a time, in reads of at most 256 KiB so that a lying archive cannot fill the heap. A connection has up to eight questions under way, and a node sixteen, where it had one and eight.

**Tests.** `LineArchiveTest.anActionIsSoughtInAllVolumesThatAreNotFinalAtOnce`, which fails with one at a time. `FarArchiveTest` was the expected failure, and passes.

**Rerun.** `outside.js run --seed 9189 --nodes 4 --seconds 40 --rate 400 --trial far-archive` keeps every promise, on a busy machine.

**Cost.** One search may make some 190 short reads of an archive. A lying archive can have twice as much read from it at once, and two connections can keep all of a node's readers busy for one question's time, where it took eight.
