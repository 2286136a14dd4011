# model-4 and 6: Parts and held arrears

**Found by** a tester of version 3's rules, by reading, and shown with the command on four real nodes. Both are open, and no fix was tried.

| Id | How it shows | Cause | A possible fix |
|---|---|---|---|
| model-4 | A treasury pays a month as 20 and 30, and the next as 21 and 20. The last gets *already paid*, though 29 are owed. | `DebtBook.awaits` takes any paid sum of 20 or more for the marked payment. The model follows `docs/PROTOCOL.md` in this. | Say *cannot tell* while the claim has room for the amount. |
| model-6 | A rent is held while its tenant's quota is full. Its overdue months are missing from `claim arrears`, and `claim list` shows them as not accepted. | `Dues` does not read `OWED_THROUGH`, which is only in the tenant's tree. | Note it in the landlord's tree too. |

**Tests.** `OwedOrPaidTest.aPartThatIsOwedIsNotCalledPaid` and `aLandlordSeesWhatIsOwedOfARentHeldWithoutRoom` are expected to fail. The second reads the landlord's claims, from which the lists are made.
