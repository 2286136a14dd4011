# k-20: Rent under another name

**A renamed rent** was seen once, by a tester, to make its tenant owe one month twice. To the ledger a new name is another rent, and two rents to one landlord are common. So no rule can refuse it.

`commons mandate monthly` now stops if an ended rent to that payee is settled for this month, unless it is given `--from` or `--beside-rent`. The page says so in its review. The test is `ClaimCommandsTest.aRenamedRentDoesNotOweItsMonthAgain`, seen to fail. `treasury.test.ts` checks the page's words.

**k-20 stays open.** A payment under another reference is not counted as the rent. The ledger cannot know its purpose, and cannot even read a sealed reference. Going by the amount would take a deposit for a month. Our clients stop it. `OwedOrPaidTest.rentThatWasPaidUnderAnotherNameIsNotCollected` is expected to fail.

**k-21 and k-34 take nothing twice.** A transfer goes to the oldest month owed, and a month is owed once it has begun anywhere. So it can be paid or collected up to 26 hours before the payer's own month begins. A mandate holds no time zone ([555](555-what-has-a-name-happens-once.md)), and waiting until a month has begun everywhere would refuse honest rents on the first of the month.
