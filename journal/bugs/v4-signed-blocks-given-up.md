# A rescue gave up blocks that a surviving disk had signed

**Found by** disaster 13001259, and then 13001576 and 13001960. Node 2 fetched the empty blocks 480 to 483, signed 484 to 491, lost power, and came back at 479.
All other disks were lost. Blocks 487 and 490 had actions.

**Cause.** A share waited for the sync of the events that decided its block. But a round can be ordered again only from the block before it, and no logged events decide a fetched block.
The certifier took such a block for durable at once. The ledger synced it only if it had actions, a rule that [k-9](bug-k-9-a-late-disks-list-is-incomplete.md) had made for receipts, and even then a share could leave before the sync.

**Fix.** One invariant, C2, in `Certifier.maySign`: a share waits for the log's sync, and for the ledger to report the newest fetched block below it as durable.
The ledger syncs every fetched block before it shows it, so the test of `actionCount` is gone. A snapshot is synced before the ledger goes on from it.

| Option | Why not |
|---|---|
| Only sync the empty blocks too | It saves those three seeds, but the next round can be applied and signed while that sync runs |
| Leave the ledger's rule, and have the certifier ask for a sync when a share waits | One sync in place of one for each batch of empty blocks. But it is a second way to sync, and adds one to every return under load |
| Offer the certified headers from the log | A rescue needs the state after those blocks, and not only their names |

**Cost.** A node that orders every round itself waits for nothing new, and gets one more input for each 16 blocks. Blocks with actions were synced already.
Empty ones now share a sync with all whose certificates are waiting, up to 64. The first share after a return waits for the last of those syncs.

**Tests.** All were seen to fail. `CertifierTest` has the invariant, `BeyondTheFaultModelTest` the ledger's part, and `ScriptedDisasterTest` the story. Two mutants plant the halves.

The disasters now check the invariant itself. Whenever a node signs after skipping a block, and at every 256th, the monitor copies what its disk has synced, and has the rescue's engine run that.
Before the fix **17 of the seeds 1 to 24 broke it**, where 3 of 2,000 had shown a loss. After it, none of 60 did. The other simulator checks each share against the ledger's mark.

**A wrong guess.** The first script had the node miss 6 blocks, and passed on the old code. So did 20 to 50: the graph of four seats is 48 rounds deep, and the node pulled the events too. It fails from 56.
