# core3-2: A board could void an election that it was losing

**Found by** a tester of the core, on real nodes. A board was re-elected, and nobody seated it, since it was in office. The members then called an election against it. An officer seated the old result, and the members' winners could not be seated.

**Cause.** Seating voided all other elections. That was meant for those that a board calls among its friends, under new bylaws.

**Fix,** from version 3. An election stands if it was called later than the seated one, under the same bylaws. `term` now names the seated election, so no record changed its form.

Comparing with the present bylaws would not do, because the board could seat itself and then amend them.

**Left.** If the bylaws changed between the two calls, seating the first still voids the second. That happens before the second closes, and the members can call another at once.

**Test.** `MembersVotesTest.norVoidOneBySeatingAnEarlierVictory`, seen to fail. The tester's script and its control pass.
