# Trying the book of debts as a user

Somebody who had not written [version 4's debts](../../docs/PROTOCOL.md#debts) tried to make them pay twice, lose a debt, or list a wrong one.
The network was real: four node processes on one machine, with private reads. Release 876a4b42 founded it in version 3. The nodes were then
given the new release, and their operators voted for version 4. The clocks later went 24 and 55 days ahead. The network took 128 positions.

Before the vote it held rents that were paid, half paid, unpaid and ended, invoices that were half paid and paid, a paid and a half-paid
refund, two paid links, a run, four open approvals of a treasury, and three commands that had been cut off with their outcome unknown.
The rules were read while the network was set up, so this was not blind.

## What broke

### A treasury paid a part twice

Two officers paid 15 of an invoice of 90. The bookkeeper then ran the same `claim pay`, and paid 15 more. So did a late officer with
version 3's command, together with one who had the new command and joined that vote. Version 3 refused both.

Officers now sign operation 102, which names the part and left no record of its terms. A bookkeeper cannot read the debt, and an older program
cannot name it, so both sign operation 60, which only such a record stops. Each form was safe against itself, and the model never mixed them
with a claim's code.

| Option | Judgement |
|---|---|
| The clients search the treasury's statement | A bookkeeper may not read it, and an older program will not. |
| Refuse operation 60 without `left` once anything is paid | It needs no state, but an older program could no longer pay 30 and then 20. |
| Record the terms, if more is owed under the name | Chosen. It takes 24 bytes, as in version 3. Paying all that is owed takes none. |

`NamedDebtsTest.whatOfficersHavePaidByNamingItIsNotPaidAgainByItsTerms` got *done* twice without it. The model of debts and the outside checker follow the new rule.
On a fresh real network, both repeats are now refused.

### The page no longer warned a late officer

An officer who typed in an accepted invoice's number and a part that the others had paid got a plain **Yes, pay it**, and began a vote on the
next part. Version 3's page said that an equal amount had been paid. That warning needs the record above, and is back. A first test passed without
the page's change, since an invoice that is not accepted takes the old path. The test in `claims.test.ts` now accepts it.

### A tenant's list lost the running month

A delayed motion ended a rent in February, and the tenant's `claim list` showed nothing owed. Commit 145a0def mended that in both libraries while the trial ran.

## What the documents did not say

These are unchanged. The first four are now in the guide or the changelog.

- A tenant paid 1 of February's 30 ahead, and stopped the rent in January. The other 29 were owed in February. The page says so before the stop.
  Dropping the month would forget the 1, and calling it settled would let 1 buy the month.
- A refund that ended under version 3 is only in the customer's tree, so its seller cannot see it. The ledger still counts it: after 10, a refund of 10 was refused, and
  one of 15 owed 5. By its source, the page offers the whole invoice again there. Copying those records at the upgrade would open every creditor's tree in one block.
- One sum for several months goes by name, and names no part. Of three folders that paid it at once, the statement stopped two. The ledger would stop only what exceeds the debt.
- Version 3's command cannot read a treasury that has an approval of kind 12. It fails, and sends nothing.
- **[Mended since](../bugs/v4-a-stop-that-no-action-brings.md):** when a delayed motion ends or holds a rent, the landlord's tree hears of it only with the next action that touches that rent. Until then `claim list` and the mirror's `arrears`
  showed March as owed of two rents that had stopped in February. Such a month cannot be collected. By its source, version 3 does the same.

## What held

- Each cut-off command of version 3 was repeated with the new one after the vote. Each payment was made once, a sealed one too.
- Approvals from before the vote were completed after it, for a part, a whole invoice, a link and a payment by hand. A third officer was refused.
- What version 3 had paid was not paid again from a fresh folder: a month, an ended rent, a part, an invoice by name and by link, and links with and without a name. The names differed in case and spacing.
- A month that was paid ahead was not paid or owed again. A new link on old terms was paid once. A part that three folders paid at once was paid once, and one of them got *paid meanwhile*.
- With two months owed, repeating the payment of one did not pay the other. The same rows under a new run's name were pointed out.
- The mirror's debts agreed with the command's lists, and its balances added up to the 4,000 credits. No node halted.

## Not tried

The libraries from programs of their own, raw HTTP, the page beyond its officers' tests, full quotas, the 400 days, networks of versions 1 and 2, rescues, and load.

## A second reading of the tests

The changes since 876a4b42 to `OwedOrPaidTest`, `DebtModelTest`, its model and `lab/outside/check/claims.js` were held against the documents.

- **`OwedOrPaidTest`** is no looser. Its tests of lost records moved to `LostRecordsTest`. Five names are gone: two were renamed, and three became stricter tests of what is now kept for ever.
  Amounts rose by one month where a stopped rent now leaves the running month owed. The test that a new link does not repeat what version 2 dropped now covers only operation 35,
  since a new link is a new debt.
- **The model** was looser than the protocol in two places, and both are restored. It let any settled month that is over be answered as unknown, where the protocol keeps it for 400 days unless
  the quota is full. And it allowed *cannot tell* for a row that goes to a claim. The rules passed the stricter model on its 200 seeds.
- The model also lets the ledger refuse a sealed transfer that omits an invoice of over 400 days, which the protocol accepts. That stays, since the refusal pays nothing, and
  `NamedDebtsTest.aSealedTransferListsOnlyTheEndedDebtsThatItCouldRepeat` holds the exact rule.
- **`claims.js`** is no looser. Its limit of 256 ended claims is the protocol's, and it no longer expects *cannot tell*.
