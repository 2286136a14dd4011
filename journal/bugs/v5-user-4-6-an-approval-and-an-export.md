# user-4 and user-6: An approval that no longer counted, and an export without months

**Found by** a model that ran a housing co-op's quarter by the guides.

**user-4.** An officer approved a payment, and then recovered their own account. The treasury still listed the approval, and the second officer was told "not yet". A vote goes with the key that cast it,
since that may have been a thief's, but it leaves the treasury's record only at the next vote. `commons account`, and the list after a vote, now read each voter's card, and say who must vote again. The page
does the same, also where it counts a schedule's approvals. `--json` gives the record as it is. The tests are `FallenVotesTest`, and one in `web/browser/access-words.test.ts`.

**user-6.** Three months that were paid on one day were three equal rows of `claims.csv`, whose `day` is that on which a claim ended. It now has a column `month`, after the others and before any names.
The test is in `RentCommandsTest`. A landlord's export still lacks settled months, which only the tenant's tree keeps. Their statement has the payments.
