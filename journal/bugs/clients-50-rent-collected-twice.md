# clients-50: a rent that was set up again after a change of key was collected twice in that month

Found by a review, as a lead.

**How it showed.** A change of key ends a mandate. The new one began with this month, which was paid already.

**Cause.** A mandate that has ended leaves no trace but its lines.

**Fix.** Before they begin with this month by default, the command and the page look through the month's lines for a payment to that account under that name, and refuse if there is one. `--from` overrides that. The ledger's rule is as it was, so a program that signs its own grant must look for itself. Since clients-96 the ledger refuses it, with any `--from`.

**Test.** `RepeatsTest.aRentThatIsSetUpAgainIsNotCollectedTwiceInOneMonth`; `web/browser/treasury.test.ts`.

**Cost.** Setting up a monthly payment reads the month's statement.
