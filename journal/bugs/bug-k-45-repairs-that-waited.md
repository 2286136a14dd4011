# k-44 and k-45: repairs and editions that waited, and motions that waited for them

**Found by** fresh seeds of the simulator ([882](../decisions/882-twenty-thousand-fresh-seeds.md)), a reviewer who traced two of them, and the leads of a tester of history. None was shown on real nodes.

**How it showed.** Long after all faults had healed, a node still lacked shards (seed 3008818), or the ledger still refused an admission because some seals were thin (3008689).

| Cause | Fix | Test |
|---|---|---|
| A repair asked one seat at a time, and waited 20 s for a silent one | A late call starts another, up to three | `GathererTest.aSeatThatIsSilentIsNotWaitedOut...` |
| Silence counted as an answer. After six such rounds a period counted as lost, and a new disk said ready without it | Only an answer takes a seat off the list | `GathererTest.aSeatThatIsSilentDoesNotCount...` |
| Audits asked a slow seat again before it had answered, and took what its link could spare for repairs | One question at a time, and then a pause of ten times the wait | `ShardHoldersTest.anAuditLeavesASeatAlone...` |
| Periods are reviewed by block time, which stands still after most clocks have been ahead. No thin period was coded again meanwhile | From version 3, the heights then take the periods in turn | `ShardHoldersTest.periodsThatARemovalHasLeftThin...` |
| After four seats have grown to seven, an erasure's edition needed all four founders, and waited an hour for one that was down | From version 3, such an edition is given up after the short wait, for one on all seats | `ShardHoldersTest.anErasureDoesNotWaitForAFounder...` |
| A question whose answer threw was never answered, and kept its turn of a lane until a restart. No trigger is known | It is answered with no bytes | `HistoryKeeperTest.aQuestionWhoseAnswerFails...` |

Each test failed without its fix. Both seeds now pass in `OpenSeedsTest`. A seed's run changes with the code, so that is weaker evidence than the tests.

**The cost.** A repair may fetch one shard up to three times.
