# Two devices both paid one sum for several months, or a part of another's invoice

**Found by** a model that tried version 4's book of debts, and left open then.

**Cause.** Both went in older forms that do not say what is paid so far. Only the statement and the action's number stood between two devices, and the number fails if either has signed something else before.

**Fix.**

- **Another's invoice** cannot be read. The outbox signs as if nothing were paid. The ledger's refusal says how much is, and the outbox then searches its own statement and signs with that, at most 32 times.
  To stop at the first refusal, as a review proposed, would have broken every program that pays into a collection after somebody else has. A payment that is only signed, to be sent later, needs `--paid` then.
  The port keeps the old form, since its key stops a repeat.
- **Several months** go as a treasury's do, with all that is owed under the name. That takes the mend `SUM_FOR_SEVERAL_MONTHS`, so a network of version 4 has the race until it upgrades. The bytes were always refused before, and old clients can read them.
  The months of a held rent still go by name. [The decision](../decisions/v5-one-identity-for-a-payment.md) has the options that lost.

**Tests.** `NamedDebtsTest.soIsOneSumForSeveralMonths`, and `PaysOnceTest.inEveryWayToPay`, whose first device has used a number before.
