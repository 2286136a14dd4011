# rules-3 and halts-5: A settled month was owed again

**Found by** two models that tested the ledger's rules, by reading. The models of debts had drawn no forgiveness while a recovery was due and not written down.

**How it showed.** A tenant paid 30 of February's 50 ahead, and was recovered. Before she signed anything, the landlord forgave the other 20. February was then listed
as unpaid, and a row of a pay run paid it again. Once she had paid March, it was an open claim too, and the landlord collected it: 80 for a month of 50.

**Cause.** Forgiving a month that has not begun was the one path that read a rent without first writing down a due motion. The mandate was then held and moved on
in one step, and the rent was rebuilt from the stored mandate, which still owed February.

**Fix,** under the mend `SETTLED_MONTH_OWED_AGAIN`. That path now goes through `DebtBook.openRent`, like every change of a rent and every read of a month by its number.

**What version 4 has left.** The upgrade cannot find such records without opening every tree. So a rule that touches a rent takes a settled month out of its record, and one that
touches a month drops its open claim if it is also on record as settled. Neither can be paid, collected or forgiven again. Until then the lists still show the month.
A month that was paid twice under version 4 stays so, and its record shows only the second payment.

Looking through all settled months at each touch was considered. A tenant can have 1,200 of them, so each check is one lookup.

**Tests.** `MendsTest.aMonthThatIsForgivenAheadAfterARecoveryStaysSettled`, and the two after it for the records of version 4. `RentLife` now draws recoveries that nothing writes down,
and `RentModelTest.itFindsTheBugsOfVersion4` shows that it finds this one.
