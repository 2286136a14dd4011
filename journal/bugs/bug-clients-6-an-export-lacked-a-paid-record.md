# clients-6: An export left out a record that was put with a payment

**Found by** a tester of the clients, on real nodes. The export had a bare line for the fee, and neither the action nor its value.

**Cause.** Both libraries fetched the action only for lines that move no credits.

**Fix.** They fetch it for every line that the account signed, and leave out those that do nothing but pay. Opening balances and enacted issues now appear too.

**Cost.** One more read for each of the account's own payments. A line does not say what kind of action made it.

**Tests.** `SavedFilesTest.anExportHasARecordThatWasPaidFor`, and the browser test of records.
The tester's script passes, with and without its trigger.
