# clients-13: a pay run overwrote the folder of another payer's run, or of an enrolment

Found by a review.

**How it showed.** After a second payer's `wages.csv`, a renamed copy of the first was paid again. A run "May" replaced the plan and results of the enrolment "May".

**Cause.** A folder was named by the run alone, and a pay run began in it whatever it held.

**Fix.** Under the runs' lock, a run whose folder is another's takes `runs/NAME/paid-by-ACCOUNT/`. The guard against lookalikes and `commons receipt NAME` look there too.

**Test.** `RunsTest`. The review's own test failed before the fix. Its script on four real nodes now exits with 0.

**Cost.** None.
