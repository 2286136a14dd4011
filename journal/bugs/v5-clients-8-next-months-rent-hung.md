# `commons pay --reference rent` never ended in the second month

**Found by** a model that tested the clients. The rent was called "Rent". In February the command reserved 300 numbers in a minute, and sent nothing.

**Cause.** The outbox looked up the last equal payment by the typed spelling, and checked before keeping its action by the signed one. It took the difference for another program's
payment, and began again, without a bound.

**Fix.** Both have [one identity](../decisions/v5-one-identity-for-a-payment.md) now, and the loop ends after 32 turns.

**Test.** `PaysOnceTest.aRentInAnotherSpellingIsPaidMonthAfterMonth`.
