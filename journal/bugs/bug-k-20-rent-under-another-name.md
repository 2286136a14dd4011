# k-20: Rent under another name

**A renamed rent** was seen once, by a tester, to make its tenant owe one month twice. To the ledger a new name is another rent, and two rents to one landlord are common. So no rule can refuse it.

`commons mandate monthly` now stops if an ended rent to that payee is settled for this month, unless it is given `--from` or `--beside-rent`. The page says so in its review. The test is `ClaimCommandsTest.aRenamedRentDoesNotOweItsMonthAgain`, seen to fail. `treasury.test.ts` checks the page's words.

**No rule can mend k-20.** A payment under another reference is not counted as the rent. Take two tenants with a rent of 30, who each send 30 for "Flat". One means the month, and the other a deposit. They sign the same bytes, so every node has the same state, and the landlord's collection must be refused in one history and paid in the other. Refusing it in both breaks the promise that a month which is due and sent is paid. Only the members know, so our clients stop both the payment and the collection, and ask. `OwedOrPaidTest.rentThatWasPaidUnderAnotherNameIsNotCollected` is expected to fail.

**That check failed once a rent was set up anew** from the next month, while this one was still owed. A tester and a reader found one half each:

- TypeScript took "the next month is the one after" for "this one is paid", and skipped the check. On four real nodes it collected 70 that had been paid by hand. It now asks whether the month is settled.
- Java took a part that the ledger had counted for a payment ahead, and would not collect the rest. Both libraries now count from the month that is collected.

`ClaimCommandsTest.theRestOfAMonthIsCollectedAfterItsRentWasRaised`, and the cases about a rent that is "set up anew" in `rents.test.ts` and `references.test.ts`, were seen to fail.

**k-21 and k-34 take nothing twice.** A transfer goes to the oldest month owed, and a month is owed once it has begun anywhere. So it can be paid or collected up to 26 hours before the payer's own month begins. A mandate holds no time zone ([555](../decisions/555-what-has-a-name-happens-once.md)), and waiting until a month has begun everywhere would refuse honest rents on the first of the month.
