# user-2, user-3 and user-7: What the commands for rents said

**Found by** a model that ran a housing co-op's quarter by the guides.

**user-2.** February and March were wholly unpaid, and April was collected. `rent change` and `rent end` from February said "done", and left 1,760.24 owed. A month is fixed once a later one is
settled, and the guide did not say so.

The ledger cannot price such a month anew. Its claim has only a sum, and the days and amounts behind that are gone. Taking it for an even month gives 10 in place of 5 for a rent of 31
that began on the 16th and ends on the 20th. Keeping its terms in a new record would serve only months that are passed over from now on. So after a change or an end, also from a sheet,
the command reads what is owed, and names each month that it left and how to forgive it (`FixedMonths`). The members' page names them before it asks, for one rent and for a sheet.

**user-3.** An officer's fifth open approval was refused with "that is the same account, or the rent has too many unpaid changes". The ledger has one verdict for all three. An officer is now told of the limit
of four first, and what to do. The limit stays, since old libraries cannot decode an account with more votes. So 300 flats still take 76 runs.

**user-7.** A tenant could not accept "Rent" from a second landlord, and was given no remedy. A mandate is cancelled and collected by its name alone, so two of one name would make old programs cancel the wrong one.
The limit stays. The refusal now says to ask for an offer with another `--name`, and the guide has the limit.

**Tests.** `RentCommandsTest.aChangeSaysWhatItLeftAndARefusalGivesItsTrueReason` and `anOfficerIsToldOfTheLimitOnApprovals`. The page gives the same reasons for user-3 and user-7, and `web/browser/rent-words.test.ts` has all three.

**Run again** once each on real processes, all three cases passed. Their three limits in the ledger stay.
