# rules-4 and rules-5: Invoices and refunds were forgotten by chance

**Found by** a tester of the ledger's rules, on real nodes that were moved 402 days ahead.

- rules-4: a repeated refund was owed again, so 80 were paid back for 40.
- rules-5: an old invoice's name was not free, and a payment with it was *already paid*.

**Cause.** An ended claim counted until a sweep removed it, and a sweep ran only when a neighbouring claim ended. An invoice and its refund lie in different accounts' trees, so either could outlive the other.

**Fix,** from version 3. Age alone says whether a claim is forgotten, and the sweep only returns its room. A refund is never forgotten before its invoice, which may stay open for years. A new invoice needs both to be forgotten, and removes the old refund.

**Tests.** `OwedOrPaidTest`, from `anInvoicesNameIsFreeAfter400Days` to `aNewInvoiceInheritsNoRefund`. They fail under version 2's rules. Both scripts and their controls pass.
