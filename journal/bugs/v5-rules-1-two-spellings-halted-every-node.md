# rules-1: Two spellings of a name halted every node

**Found by** a model that tested the ledger's rules, by reading. 2,500 random histories had not come upon it.

**How it showed.** An officer of any treasury approves a link named `Eggs`, and then a refund named `Eggs` and 61 spaces. All four nodes logged "a reference has at most
64 bytes" and halted, and again at each start.

**Cause.** `Debt.isSameAs` built a copy of one debt under the other's name. Names are the same if they differ only in spaces or case, but a request's has 0 to 64
bytes and another debt's 1 to 100, so the copy's constructor threw.

**Fix.** Both get a neutral name before they are compared, in one method that the Java library now shares. No certified block can hold such an action, so version 4 has the fix, and a halted
network goes on when its nodes run this release. The frozen rules have no `Debt`, and compare claims by their keys. In version 5
[no rule's exception halts a node](../decisions/v5-a-rule-that-throws.md).

**Test.** `SpellingsTest`, under version 4, and for every pair of kinds.
