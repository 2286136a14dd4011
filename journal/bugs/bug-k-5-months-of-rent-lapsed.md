# k-5: Months of rent lapsed for want of room

**Found by** reading, in [775](../decisions/775-three-months-of-books.md). A tenant who filled the quota and then cancelled escaped the months that had no claim yet.

**Cause.** A mandate owes its months without a record. When it ends or is held, each needs a claim, and those without room were dropped.

**Fix,** from version 3, in `EndedRents`. Without room, a rent that ends leaves one claim for the sum, which takes less than its mandate did.

That first fix left a way round: hold the rent by giving up a key, and cancel it then. A held rent keeps its months, so a sum would be owed twice. Writing its claims regardless of room would let an account grow without end. So it notes only its last month, and leaves its claims when it ends.

The plain model of debts then found two more. A bounce without room was not written down, so cancelling escaped that month (model-1). It now leaves the same note. And a month that only the note kept owed could not be forgiven (model-2).

**Tests.** `OwedOrPaidTest`, from `noMonthLapsesForWantOfRoom` to `aMonthFromBeforeItWasHeldCanBeForgivenThoughItHasNoClaim`, all seen to fail.

**Ten years.** A month that nobody had touched for ten years lapsed too, to bound the work of one action. But no rent owes a month from before its grant, so the network's age bounds that work already. From version 3 the limit is a century, and guards only against an absurd clock. `norAfterTenYears` was an expected failure, and passes. An action that ends a rent now writes a claim for each month of up to a century. That was not timed. The century stays, since clocks that are all set to the year 9999 would otherwise make one action write 95,000 claims for each rent. `norAfterACentury` is expected to fail.

**k-6 is no bug.** A tenant who cancels before this month is collected does not owe it. Otherwise whoever cancels a day late would owe a month more. The members' guide now says exactly which months stay owed.
