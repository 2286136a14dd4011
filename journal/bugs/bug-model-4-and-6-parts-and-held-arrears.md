# model-4 and 6: Parts and held arrears

**Found by** a tester of version 3's rules, by reading, and shown with the command on four real nodes. Both scripts now pass, with and without their controls.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| model-4 | A treasury pays a month as 20 and 30, and the next as 21 and 20. The last got *already paid*, though 29 were owed. | `DebtBook.awaits` took any paid sum of 20 or more for the marked payment. | The guess is gone. While anything is owed under the name, the verdict is *cannot tell*, unless the request has the mark's own date. |
| model-6 | A rent is held while its tenant's quota is full. Its overdue months were missing from `claim arrears`. | Only the tenant's tree noted the last month owed, and no client read that. | The landlord's tree has the note too, and `Dues` reads it in both libraries. |

**The same mistake elsewhere.** A motion whose delay has passed holds or ends a rent, but its claims are written only with the next action. Until then the tenant's own list showed those months as not accepted, or not at all if she had become a treasury. `Dues` now works them out from the motion's time.

**Tests.** `OwedOrPaidTest.aPartThatIsOwedIsNotCalledPaid` was an expected failure. `aLandlordsTreeSaysWhatIsOwedOfARentHeldWithoutRoom`, `DuesTest` and `dues.test.ts` replace one that looked for claims.

**Cost.** A list with a held rent takes two more reads. A true repeat of a treasury's part payment also gets *cannot tell* while the rest is owed.
