# storage-10: an archive that could not write filled its heap

Found by a review.

**How it showed.** Each try fetched more blocks and kept them. A real one with 96 MB of heap ended after 490,000 payments.

**Cause.** It fetched before it tried again to write what was waiting.

**Fix.** It writes first, and fetches nothing until that has succeeded. A `progress` that could not be written is tried again too.

**Test.** `ArchiveFaultsTest.anArchiveThatCannotWriteDoesNotGoOnFillingItsHeap`. The review's form of it failed on the old code.

**Rerun.** In the review's script the full archive still serves after 700,000 payments, and it exits with 0.

**Cost.** None.
