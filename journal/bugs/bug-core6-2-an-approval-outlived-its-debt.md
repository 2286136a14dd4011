# core6-2: An officer's approval outlived its debt

**Found by** a tester of the core, on real nodes. One officer approved a month's rent, which the landlord then collected. A month after the mandate had ended, one other officer paid it again with that approval.

**Cause.** A vote holds only a recipient, an amount and a reference, and nothing ended it.

**Fix,** from version 3. The votes to pay under a claim's name end when it is paid, forgiven or declined, by whatever route. To say in the vote that it is only for a claim would have changed a record that all clients decode, and a new invoice of that name would have revived it.

**Tests.** `OwedOrPaidTest.anApprovalEndsWithTheMonthThatItWasFor` and the next were seen to fail, and `orThatIsDeclined` came with its fix. The tester's script passes.

**Cost.** If one of several months is settled, officers approve the rest again. An approval whose debt ended under version 2 stays until its officer withdraws it.
