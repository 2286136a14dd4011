# clients-30: a finished run exited with 0, and paid nobody

Found by a tester. Twins: clients-3.

**How it showed.** A run timed out and was paid all the same. The next `pay` of that name in that folder, however much later, said that all rows were done.

**Cause.** A run that was unfinished in this folder counted as this command's work, at any age.

**Fix.** Only for 30 minutes after it was last begun or resumed there. Later the command writes the results, says that nothing new was done, and exits with 1, as it does from then on.

**Test.** `RunsTest.aRunThatWasFinishedLongAgoUnknownToItsFolderDoesNotPassForANewOne`. The tester's script repeats at once, which still counts as a repeat, so it does not show the fix.

**Cost.** A late repeat exits with 1.
