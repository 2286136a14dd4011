# operate-34: `coop init` and `roster move` took a port that does not exist

Found by a tester, by reading.

**How it showed.** `coop init --address host:99999` made a descriptor. Peers could never call that node, and would only say so in their logs.

**Cause.** Only the ledger's form was checked, which allows any five digits.

**Fix.** Both commands read the address as a peer would.

**Test.** `OperatorsTest.anAddressThatNobodyCouldCallIsRefused`, which was seen to fail without the fix. It is the first case.

**Cost.** None.
