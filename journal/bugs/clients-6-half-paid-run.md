# clients-6: `pay` said "nothing was sent" of a run that was half paid

Found by a review. Twins: clients-4, clients-5.

**How it showed.** A run was cut short, and the funds no longer reached when it was repeated. With a shorter file the command advised a new name, without a word of the rows that were paid.

**Cause.** It judged by the receipts that this one command had had.

**Fix.** A refusal carries the ledger's record of the run, in both libraries, and the command and the page say how many rows are paid. "Nothing was sent" needs that no row is paid, and that the run was never begun in this folder.

**Test.** `RunsTest`; `web/browser/treasury.test.ts`. The review's own test failed before the fix. Its script on four real nodes now exits with 0.

**Cost.** `RunRefused` has one more field.
