# 693: A wait for the upgrade that never ended

`lab/move running` hung on a crowded machine. Five nodes had moved. The sixth, paused during the vote, stayed on version 1, since `commons roster await-upgrade` beside it never returned. Nothing was lost.

The command asks the peers for a proof of the move only if its own node lacks a supermajority of them. It takes that number from the roster, which it reads at that node, and until then any number would do.
Here the node was paused before the first read, and no read succeeded once it had stalled. The process's stack was in the outer loop, and its heap held no roster.
An operator who starts the command only after the others have moved would meet the same.

| Option | |
|---|---|
| Go by the genesis's roster until one is read | That may be far smaller than today's |
| **A node that says `stalled` lacks its peers** | Asking them needlessly is harmless, since only a proof counts |

`MoveTest.soDoesOneThatHadStalledBeforeTheWaitBegan` timed out before the mend. The older test had no node running beside the command.
