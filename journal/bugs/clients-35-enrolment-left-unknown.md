# clients-35: an enrolment that was resumed left a member out for good

Found by a tester.

**How it showed.** The steward's other device had used one of the run's numbers. That row stayed `UNKNOWN`.

**Cause.** A used number was taken for the end of a row.

**Fix.** The command asks for the row's fate. If it was applied, it takes the receipt. If it is proved displaced, the row gets a new number, which is in the plan on disk before it is sent. If the rival enrols a key of the same file, another folder is running it, and no row is moved.

**Test.** `RunsTest.anEnrolmentGoesOnThoughAnotherDeviceHasUsedOneOfItsNumbers`.  Its script on four real nodes now exits with 0.

**Cost.** A plan may have a line `moved`.
