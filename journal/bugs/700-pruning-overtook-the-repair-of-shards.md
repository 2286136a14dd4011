# 700: Pruning overtook the repair of shards

[697](697-one-block-a-round-trip.md) left one "sealed history is lost" unexplained. In that script three of four nodes get an old ledger back, and old shards with it. One shard of each stripe is left, and two are needed.
That is beyond the fault bound, so only a whole copy can save a released period.

The failure did not come back on the test's own seed, since its commit had been rebased. So the script was run on other seeds, with 697's change undone. All runs are simulated. There were three outcomes.

| Seeds, for example | What happened | Was anything lost? |
|---|---|---|
| 10, 64, 67, 73, with 16 s of load | **That message.** All four nodes had their whole copies, and were about to seal period 0's new edition. The run waits for the periods that exist when all has healed, and counted them in node 0's ledger, which was still old | No. They are now counted in the newest ledger, and must be at rest in every one |
| 32 | The three fetched every block from the fourth. Their next checkpoint came before they had coded their shards, and **all four dropped the released blocks** | **Yes, and it need not have been** |
| 2, 9, 14, 15, 19, 21 | The fourth had dropped those blocks before the fault | Yes, by the fault itself. Every node reports the periods as lost |

| Option, for the second | |
|---|---|
| Nothing, since it is beyond the bound | The data was there, and the system deleted it |
| Never drop a period of which this seat lacks its shards | A full disk of shards, or one lost period, would fill the ledger's disk too |
| **Pause all pruning while shards are lacking or unknown, or a doubted period is being coded again, for at most an hour** | An hour of the peak is some 20 GB of blocks |

With both mends, 21 further runs that still had a whole copy passed, with 697's change undone; before, 5 of 46 failed.

The first mend of the check was half of one. It waited for the newest ledger alone, and the audit reads node 0's, which may be one block short of the new seal. The message came once more that way.

**A limit:** a start still prunes to the operator's limit at once, since that is how a full disk is freed.
