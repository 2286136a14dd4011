# clients-56: a run that was finished long ago passed for a new one after a kill

Found by a tester, by reading. Twins: clients-30.

**How it showed.** A run was finished elsewhere, or long ago. A command that was about to say so was killed before it wrote the results. Its retry exited with 0, and paid nobody.

**Cause.** The killed command had written the run's plan, and a fresh plan means that a command here has lately worked on the run.

**Fix.** The plan of a run that the ledger had finished before is written with an old date, in one step.

**Test.** `RunsTest.aRunThatWasFinishedLongAgoDoesNotPassForANewOneAfterAKill`. It failed before the fix, and is the first case.

**Cost.** None.
