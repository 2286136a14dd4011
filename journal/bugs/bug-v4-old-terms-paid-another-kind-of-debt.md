# A treasury's old terms paid a debt of another kind

**Found by** a model of debts whose author had not read the rules. A treasury owed one account a refund and an invoice, both of 10 and both called "No. 7". Its officers paid one by naming it.
An approval of the same terms in the older form, which names no debt, then paid the other. No debt was overpaid, but one decision moved 20.

**Cause.** [Such terms are recorded](../decisions/v4-trying-the-book-of-debts.md#a-treasury-paid-a-part-twice) only if more is owed under the name. That sum had only the debts to which a
reference would go at present: a rent's months before all else, and accepted debts before others.

**Fix.** It has all open debts of that name. The author's own model had copied the mistake.

**Test.** `NamedDebtsTest.norDoThoseTermsPayADebtOfAnotherKindUnderThatName` got *done* before.
