# core6-1: A treasury's checked payment missed its invoice

**Found by** a tester of the core, on real nodes. Officers got *cannot tell* for "No. 7", and paid "No. 7 (checked)", as they were told to. The invoice stayed owed, and was paid again.

**Cause.** [k-17's fix](bug-k-17-a-forgotten-request.md) took the word off for the marks, but not for the debts.

**Fix,** from version 3. A treasury's payment goes to what is owed under the name before the word. That comes first, or a creditor could catch it with an invoice of the longer name.
A member's own transfer needs no such word to pay a debt, and with it is still a payment under another name. The page had advised the word after any *cannot tell*, and now does so only if paying by hand is refused too.

**Test.** `OwedOrPaidTest.norOfTheNameOfTheInvoiceThatItPays` was seen to fail. The tester's script passes.

**Open (attack13-1).** A tester of this fix showed on real nodes that such a treasury gets *cannot tell* for an invoice that was forgiven, and that `(checked)` then pays it. By reading, so it does for one that was paid in another way. `payFrom` asks about the doubt before the claims, and takes the plain name only for an open claim. The fix to try is to let a settled claim answer first. It has no expected failure.

**Since [version 4](../decisions/v4-one-book-of-debts.md),** `(checked)` lifts only the doubt about what older versions lost, and an invoice is never forgotten, so attack13-1 is mended.
