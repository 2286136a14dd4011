# rescue-21: nodes that had lost only their ledgers answered from the past

Found by a tester, who attacked the fix of rescue-17. That did not cause it. The check from outside found it to be wider. Twins: promises-5, rescue-17.

**How it showed.** Three nodes of four lost `data/ledger`, kept their event logs, and started without the fourth. They said `serving` at block 0, and gave a balance of 0 after hundreds of receipts. Nothing was lost.
So did nodes with an old copy of the ledger, and a stale node that took their word. With logs that were never trimmed, or after a loss of power everywhere, it lasted until the blocks were made again.

**Cause.** A folder counted as old only if its log began in a later epoch than its ledger. So these were witnesses, and told each other that block 0 was the last.

**Fix.** A node answers no client until its ledger has the last round but one of its log (`ReadGate`). Its status says that it is behind its log, and a starting node answers only once a supermajority is not.
Nothing but answers waits for that.

| Considered | Why not |
|---|---|
| Calling the folder old | It would take a rescue, where one sound node is enough |
| Going by what the log was trimmed to | A log that was never trimmed shows nothing |
| Being no witness at all meanwhile | After a crash of all, the log's last rounds are certified only once the nodes sign again, and for that they need witnesses |

**Tests.** `LedgersBehindTheirLogsTest`, whose five cases were seen to fail without the fix, and `RecoveryTest.nodesThatHaveLostOnlyTheirLedgersDoNotAnswerFromThePast`, which was expected to fail.

**The first case again.** On four real processes, with ledgers that were deleted, old, or beside untrimmed logs, there were 290, 297 and 6 answers from the past in 20 s before, and none after. All came back, with every receipt.

**Cost.** Protocol: the status's flag has a third value, in the same byte, which an earlier build takes for malformed. Availability: once all nodes have stopped, reads come back when rounds end again, some 2 s later than before.
A node that is restarted in a stall may answer no reads until the stall is over.
