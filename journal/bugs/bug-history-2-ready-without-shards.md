# history-2: a running node without its shards stayed ready

**Found by** a tester of history, on real nodes.

**How it showed.** The disk behind `data/shards` was replaced by an empty one while the node ran. It lacked all 35 periods, and `/ready` stayed 200. Going by that, all four disks were replaced within six seconds.

**The cause** had three parts. A node that was once back stayed back while it kept up. It awaited only periods that were sealed before its start. And its survey looked only at the names of heads.

**The fix.** A node is `filling in` whenever it lacks shards of a period of which the ledger counts it as a holder, whether the survey or the scrub finds that. The survey also looks at the names of parts.
Once it misses something that it held, it begins again, and the node is not ready until it has seen every folder. Nor is it ready while its folder of shards does not answer, or the survey fails.

**Tests.** `HistoryKeeperTest.aRunningNodeIsNotReadyWhileItsShardsAreGone` takes the disk from one of four real nodes.
`ShardHoldersTest.aRunningSeatThatLosesItsFilesAwaitsThemUntilItHasAll` deletes all files, or only the parts. Both failed without the fix. No test hangs the folder.

**The cost.** One damaged shard makes a node say `filling in` until it is mended. It votes and answers meanwhile.

**Left.** The survey lists one folder a second, so a node can say ready for about a second after its disk was swapped. A single file that goes missing is found when its folder has its turn.
