# core3-2: A board could void an election that it was losing

**Found by** a tester of the core, on real nodes. A board was re-elected, and nobody seated it, since it was in office. The members then called an election against it. An officer seated the old result, and the members' winners could not be seated.

**Cause.** Seating voided all other elections. That was meant for those that a board calls among its friends, under new bylaws.

**Fix,** from version 3. An election stands if it was called later than the seated one, under the same bylaws. `term` now names the seated election, so no record changed its form.

Comparing with the present bylaws would not do, because the board could seat itself and then amend them.

**Left.** If the bylaws changed between the two calls, seating the first still voids the second. That happens before the second closes, and the members of the first roll, which the seating restores, can call another at once.

No rule can mend that. Take the actions: an election is won under one roll, the sitting board adopts another, an election is called under that, and the first is seated. If the first slate is the board's friends and the second roll has the newcomers, the second election should stand. If the first slate is the members' and the second roll has the board's puppets, it must fall. The ledger sees the same in both. Sparing only a slate that is the sitting board would cost that board one more name on its slate. `anEarlierVictoryVoidsNoElectionUnderANewerRoll` is expected to fail.

**The page** still went by the old rule, and offered no button to seat the later winners. That was found by reading, and is mended.

**Test.** `MembersVotesTest.norVoidOneBySeatingAnEarlierVictory`, seen to fail. The tester's script and its control pass.

Version 4 [mends that](../decisions/v4-officers-and-their-voters.md).
