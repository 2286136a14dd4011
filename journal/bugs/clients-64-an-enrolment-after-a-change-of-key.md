# clients-64: an enrolment that was repeated with a new key called its own rows not done

Found by a tester.

**How it showed.** `enrol FILE.csv` was killed in a stall, its rows were applied, and the steward changed keys. The repeat said "0 of 2 rows done", and then advised a new run, which opened second accounts.

**Cause.** Each row was signed anew with the present key, so the run's own earlier action looked like a rival for its number.

**Fix.** An action that has the row's number, expiry and operation is the row's, whichever key signed it.

**Test.** `RunsTest.anEnrolmentKnowsItsOwnRowsThoughTheStewardHasChangedKeys`. Nobody has attacked this fix yet.

**Cost.** None.
