# rules-10: A treasury's own key named a reader

**Found by** a tester of the ledger's rules, on real nodes. With no officer's vote, a stranger could then read the treasury's statement.

**Cause.** The protocol's document gave the operation to "anyone but a treasury", and no code checked that.

**Fix.** Version 3 refuses it with *no vote*. Under every version, nodes no longer serve a treasury's named readers. That covers those who were named before the upgrade, or before the account became a treasury, and whom its officers cannot strike off.

**Test.** `ObjectionsTest.aTreasurysOwnKeyNamesNoReader`, which fails under version 2's rules. The tester's script and its control pass.
