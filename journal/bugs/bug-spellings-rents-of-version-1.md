# Version 1's spellings of a rent

Version 1 took "Rent" and "rent" for two names. Both fixes are rules of version 3. Their tests are in `RentsOfVersion1Test`, and were seen to fail, but for the one that the doubt ends.

## Two rents shared their claims

**Found by** a tester of the ledger's rules, by reading. A tenant had "Rent" for 40 and "rent" for 10, to one landlord. If both ended with a month unpaid, only one stayed owed. The same happened if both were held, or passed a month over. And the arrears of one that had ended stood in for the other's month.

**Cause.** A claim's key has the folded name.

**Fix.** Where a mandate stops keeping a month owed and its twin could need the key, the claim gets a name of its own, "rent (10)". A held twin keeps its months, and notes the last that is owed.

| Other option | Against it |
|---|---|
| Rename a mandate | Its owner's `cancel rent` would then end the other one |
| Add both up in one claim | Neither mandate could collect that, and a rent that is held twice would be added twice |

**The lists.** I had left them alone, thinking that they showed one twin and then the other. A tester showed that the command never collected the larger (attack6-6), and that held twins left the arrears (attack6-5). Both libraries now list each twin with its own mandate and note. The cases in `DuesTest` and `dues.test.ts` were seen to fail.

## A collected month was paid again under another spelling

**Found by** the model of debts. A month was collected under version 1, and its mandate ended before version 3. In that same month, a payment for "rent" was an ordinary one.

**Cause.** Version 1's mark is a hash of the exact name and the recipient. Without the mandate, it can be any name to anybody.

**Fix.** Until that month is over, that account's ordinary payments with a name, its rows and its sealed transfers get *cannot tell*. This had been rejected as worse than the bug, since it would stop wages. The payer can now [say that it has checked](bug-k-17-a-forgotten-request.md). It takes both upgrades within one month. The model's lives no longer wait that month out.
