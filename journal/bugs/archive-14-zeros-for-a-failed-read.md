# archive-14: the first fix of archive-9 destroyed blocks whose reads failed for a while

Found by a tester, in the fix of archive-9.

**How it showed.** After a vote to release, reads of three segments gave EIO for 45 s while writes succeeded. The archive deleted them, though nobody else had them, and its copies under `damaged/` were all zeros.

**Cause.** That fix gave zeros for what could not be read, so that it would be mended like any damage. But the error may pass, and damage that nobody can mend is replaced by its remains.

**Fix.** A read that fails is a failure again. An object is replaced for it only by all that it held.

**Test.** `ArchiveStoresTest.readsThatFailForAWhileCostNothing`, which was seen to fail before.

**Rerun.** The tester's script, on real processes, exits with 0.

**Cost.** None.
