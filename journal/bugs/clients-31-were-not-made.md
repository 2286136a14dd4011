# clients-31: `mandate collect` said "were not made" of a payment that was made

Found by a tester, and by a review as a lead. Twins: clients-3, clients-34.

**How it showed.** In a stall it ended so, and the payment was made afterwards.

**Cause.** Every failure counted as not made.

**Fix.** After a failure it reads what is still due, and says of that only that it is not proved to be made.

**Test.** `RepeatsTest.nextMonthsRentIsCollectedThoughLastMonthsAnswerWasLost`. In the tester's script the command now ends with those words.

**Cost.** One more read after a failure.
