# model-8: An invoice from version 2 inherited an old refund

**Found by** the model of debts, at seed 3001593. An invoice was paid and refunded, and over 400 days later version 2 billed its name again. Under version 3, the new invoice's refund got *claim exists*. A larger one would have been counted as partly paid.

**Cause.** Version 3 removes the old refund when it bills ([rules-4](bug-rules-4-and-5-invoices-forgotten-by-chance.md)). Version 2 left it, and a refund does not name its invoice.

**Fix,** from version 3. A lapsed refund is forgotten if it cannot be that invoice's: it exceeds what is paid, or is for the whole amount and older than the payment. Otherwise the records are those of an invoice that stayed open for years after a part was refunded, which must not be refunded again. There the ledger says *cannot tell*, to a refund and to a payment under its name.

**Cost.** That seller pays the refund by a transfer with another reference. It takes a refund that had lapsed when version 2 ended, so the rules now get that time from the epochs. Marking version 3's refunds by their `secret` was my first idea, but clients build codes from it.

**Not covered.** If version 2 billed a name whose refund had not yet lapsed, it showed both parties that refund as the new invoice's. Version 3 does not undo that.

**Tests.** `OwedOrPaidTest.norDoesOneThatVersion2Billed` and the one after it, both seen to fail. The seed agrees.

## A refund that version 2 deleted

At seed 5002794, version 2 had swept a refund away while its invoice was still open. That is rules-4, done before the upgrade, and version 3 then takes that refund a second time. The judge now looks for such a refund after each block, so the life is upgraded before the sweep.

**Still open.** An invoice that was never refunded has the same records, and nodes keep no old blocks. Nor does an invoice say when it was billed or first paid. So a rule would have to refuse the first refund of every invoice that may be from version 2. It takes an invoice that stayed open for 400 days after its refund, and a seller who then asks for that refund again. `OwedOrPaidTest.aRefundThatVersion2HasForgottenIsNotOwedAgain` is expected to fail. So is `DebtModelTest.norIsARefundThatItDeleted`, which upgrades that seed after the sweep.

A narrower refusal is possible, and was not built. Only a network that ran version 2 for over 400 days can have lost a refund, and version 3 could list the invoices that it bills there. That is one more entry for each invoice. An upgrade within those 400 days avoids the bug.

**Since [version 4](../decisions/v4-one-book-of-debts.md),** the upgrade lists the invoices of which version 2 may have lost a refund, and a refund of those gets *cannot tell* until the seller has searched the statement.
