# storage-11: one lying archive took all of a node's threads for archives

Found by a review.

**How it showed.** The liar answered every read at once, with indexes of 131,072 parts. An old receipt from the honest archive did not come in 60 s.

**Cause.** Only single reads had a time limit, and an archive's own indexes say how many reads an answer takes.

**Fix.** `ListedArchives` begins no read more than 10 s into an answer. An archive whose reads took over 3 s for one answer is asked last for 30 s, whatever came of them, so stopping just short of the limit gains nothing.

**Test.** `HostileArchiveUseTest.anArchiveWhoseIndexesNeverEndDoesNotKeepANodeFromTheHonestOne`.
After promises-7 it passed without the deadlines too: reads had become shorter than the liar's index, which was refused at once. The index now has 32,768 parts, the test demands that sheets are read, and it fails without the deadlines.

**Rerun.** The review's case was in-process, and failed on the old code. The test above is that case, and passes.

**Cost.** An answer that needs more than 10 s of an honest archive now fails. A liar still has 10 s of a thread for each question that no honest archive answers.
