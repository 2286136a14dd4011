# model-7: A row without a reference reached an invoice

**Found by** the model of debts, in a life that began in version 1 (seed 60). An earlier fix in version 3 caused it, and no release had it.

**How it showed.** A run is named like an ended rent, and has two rows to the landlord without references. The first pays the last month owed. The second was left out as *already paid*, because of a paid invoice of that name.

**Cause.** Such a row bears its run's name only for a rent. `DebtBook.payRow` asked the stored tree whether a month was owed, and the batch's earlier rows were not saved yet.

**Fix.** It asks the book, which has those rows.

**Tests.** `DebtModelTest.alsoAfterTheMoveFromVersion1` was seen to fail. `OwedOrPaidTest.theNextSuchRowDoesNotGoOnToAnInvoiceOfThatName` is the same case, made small.
