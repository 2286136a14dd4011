# rescue-21: nodes that have lost only their ledgers answer from the past. Open

Found by a tester, who attacked the fix of rescue-17. That did not cause it. Twins: promises-5, rescue-17.

**How it shows.** Three nodes of four lose `data/ledger`, keep event logs that were trimmed within the ledger's epoch, and start without the fourth. They say `serving` at block 0, and give a balance of 0 after hundreds of receipts.
The answer names position 0, and the command warns that it is old. They sign no block, and nothing is lost: with the fourth, all come back. Seen in two runs of two on real processes. With all of `data/` gone they refuse reads.

**Cause.** A folder counts as old only if its log begins in a later epoch than its ledger. So these count as witnesses, and tell each other that block 0 is the last.

**No fix has been tried yet.** A node should answer no client, and be no witness of a height, while its ledger is below what its log was trimmed to. Calling the folder old would need a rescue where now one sound node is enough.

**Test.** `RecoveryTest.nodesThatHaveLostOnlyTheirLedgersDoNotAnswerFromThePast`, expected to fail.
