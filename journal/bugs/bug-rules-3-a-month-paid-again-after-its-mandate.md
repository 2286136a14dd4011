# rules-3: A collected month was paid again once its mandate had ended

**Found by** a tester of the ledger's rules, on real nodes. The landlord collected 50 and the tenant cancelled. A run's row and a transfer, both named Rent, then paid 50 each.

**Cause.** Each way of paying asked its own choice of books whether something was paid. Without a mandate, a payment asked only the ended invoices. The account's `Collected` knew the month, but only a new mandate asked it.

**Fix,** from version 3. Transfers, requests, rows and officers' payments all get their answer from `DebtBook.pay`, in the order of the table under "Claims" in `docs/PROTOCOL.md`.

Asking the old `Collected` would have traded this bug for another, since it guessed: 16 marks stood for every rent, and so did any mark of a later month. So it is exact now. A mark holds its recipient in full, and both months that can be open are kept. In the 26 hours in which only the earlier of two open months is settled, a payment gets the new verdict *cannot tell*.

**Cost.** A mark takes up to 9 bytes, where it took 4. An account can settle 24 rents for one month. A 25th stays owed until that month is over.

**Tests.** `OwedOrPaidTest`, from `aMonthStaysPaidWhenItsMandateEnds` to `aMonthThatCouldNotBeRememberedIsNotPaidUntilItIsOver`. All but the one that crosses the upgrade were seen to fail under version 2's rules. The tester's script and its control pass.
