# Two leads about `commons claim pay`

**Found by** a tester of the clients, by reading.

| How it showed | Cause | Fix |
|---|---|---|
| It paid a month that had been paid by hand under another reference, without a warning | Only collections searched the statement | It searches for each month owed, unless it is given `--beside-rent` |
| If it was killed after paying all that was left, its repeat gave no position and no receipt | The repeat worked the amount out anew, and found no claim | It takes the amount of the pending action |

**Tests.** `ClaimCommandsTest.payingWhatIsOwedNoticesARentThatWasPaidByHand` and `aRepeatFinishesAPaymentOfAllThatWasLeft`, both seen to fail.

A tester then found two faults of that search. It stopped a bookkeeper, who may pay but not read (attack6-2), so a refused read of a treasury now skips it. And it took a rent that was paid ahead under its own name for counted (attack6-4), since it treated every rent as ended. `aBookkeeperWhoMayNotReadPaysAnInvoice` and `keepsTheMonthsApart` have those cases.

It also took the amount of any pending action, even an expired part's, in place of all that was left (attack6-7). It now does so only if no such claim is open.
