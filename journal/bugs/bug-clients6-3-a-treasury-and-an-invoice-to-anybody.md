# clients6-3: A treasury was told that an open invoice is not open

**Found by** a tester of the clients, on real nodes. A treasury could not pay the link of an invoice to anybody: "there is no such open claim". Its officers paid by hand, the invoice stayed open, and another paid it too.

**Cause.** Officers agree on a recipient, an amount and a reference, and not on a link's code. So the ledger lets a treasury pay only its own debts. The members' guide promised more.

**Fix.** The command and the page refuse before they sign. They say to have the invoice made out to the treasury, and that a payment by hand would leave it open. The guide names the exception.

**Why not in the rules.** The last approval could bring the code. But one officer would then choose whose invoice the treasury settles, and an approval without the link would leave it open in silence. The motion would need the code, which is a new operation.
So a treasury still cannot pay such an invoice, and a program that tries still gets *no such claim*.

**Test.** `SlipsTest.aTreasuryIsToldWhyItCannotPayAnInvoiceToAnybody`, which was seen to fail. The page's refusal has no test.

**Since [version 4](../decisions/v4-one-book-of-debts.md),** officers vote on the debt itself, with its link's secret, so a treasury can pay any invoice.
