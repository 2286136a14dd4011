# k-93: A forger learns which numbers an account has used

**Found by** reading, in [675](675-three-faults-of-a-private-door.md) for a node that has skipped blocks. A search for the same mistake found it in any node that takes no actions.

**A node that takes no actions (mended).** It refuses an open action before it checks the signature. So a forgery with a free number heard *overloaded*, and one with a used number or a spent quota *badly signed*. Now both hear the refusal, and no further signature is checked. `PrivateDoorTest.norDoesANodeThatTakesNoActionsTellAForger` failed before. It was not tried on separate processes, and the two answers still differ in their time.

**A node that has skipped blocks (mended).** It said "its number is used, ask another" before it checked the signature. That answer is now screened like the others. The node cannot tell a stranger's key from one that has left the account, so while it fills in, it says "ask another" to every unknown key, whatever the number. The cost is that a client with a wrong key hears so only from the next node. `norDoesOneThatHasSkippedBlocks` was an expected failure. It was not tried on separate processes.

**Salts from the move ([mended in version 4](../decisions/v4-cards-and-a-secret.md)).** An account with no line since the move had a salt that a copy of version 1's state gave away.
