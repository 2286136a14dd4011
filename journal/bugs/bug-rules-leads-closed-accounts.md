# Leads from the test of the ledger's rules

**Found by** testers, by reading.

| Lead | Result |
|---|---|
| A former operator who had closed the account, or moved it, was seated again with it. If closed, it could not govern | From version 3 the seat gets a new account. `MembershipTest.anOperatorWhoClosedTheAccountGetsANewOneOnReturning` was seen to fail |
| The officers of a closed treasury could still bill and grant rents | Refused from version 3. `OwedOrPaidTest.theOfficersOfAClosedTreasuryNeitherBillNorRent` was seen to fail |
| Bylaws that end while an election can be seated keep their memory until the officers vote again | Left. That election needs the record, and no later action would be charged for removing it |
| A forecast knows of neither a closed landlord nor a guardian's limit of wards | Left. The card that a client may read shows neither. The ledger refuses, and nothing changes |
| Two rents of version 1 to one landlord, spelt alike but with different amounts, share their claims | [Mended](bug-spellings-rents-of-version-1.md) |
| Rents that a recovery ended under version 1 come back as held | No wrong payment: nobody can collect them, and they owe no month (`RentsOfVersion1Test`) |
| A month was collected under version 1, and its mandate ended before version 3. In that same month, a plain payment under another spelling pays it again | [Mended](bug-spellings-rents-of-version-1.md) |
| A tenant who becomes a treasury after a delay does not see her arrears | [Mended](bug-model-4-and-6-parts-and-held-arrears.md) |
| `mandate collect` doubts a part payment after the rent was raised | [Mended](bug-k-20-rent-under-another-name.md) |
| A raised refund can have the same amount left twice, which alone stops a repeat of an officers' payment | No bug: a quorum then pays what is owed again, and never more. The check from outside raised a false alarm for it, and now knows the refund's total. `once.test.js` was seen to fail |
