# rules-9: A frozen account's first halt was refused

**Found by** a tester of the ledger's rules, on real nodes. A thief voted with a copy of the owner's key, and the operator froze the account. Her halt took no position, and the thief got the account after the delay.

**Cause.** A halt passed a freeze only if its key had not voted at all.

**Fix,** from version 3. It passes unless that key's present vote is a halt. Such a halt is also free of quota, and so is a key's first vote to keep only itself. The two could then have taken turns without end, so a halt after that vote is free only while the account is frozen.

**Tests.** `ObjectionsTest.aFrozenAccountCanBeHaltedThoughAThiefHasVotedWithTheSameKey` fails under version 2's rules. `freeVotesCannotTakeTurnsWithoutEnd` guards the exception. The tester's script and its control pass.
