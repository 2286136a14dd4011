# operate-5: An unused id was called an existing co-op

**Found by** a model that tested the operator's tools.

**How it showed.** The founders had the ids 0, 1, 2 and 5, and a newcomer took 3. Each voter was warned that co-op 3 exists already. After an earlier `roster budgets posts 10`, it got 13.4 MB for posts in place of 134.2.

**Cause.** The state has a blank record for every id below the highest. Three places of the command took that for a co-op, and a vote on all budgets scales the blank ones too.

**Fix.** The command asks whether the co-op has an account. Under the mend `BUDGET_OF_AN_UNUSED_ID`, seating a co-op that has none gives it the base budget. Leaving blank records
unscaled would not have mended those that version 4 has scaled.

**Test.** `MendsTest.aCoopThatJoinsUnderAnUnusedIdHasTheBaseBudget`. The command's words have no test.
