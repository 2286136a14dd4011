# storage-1: disks that were replaced one at a time lost every block that no archive had

Found by a review, and as promises-2 by the check from outside. storage-8 (promises-6), an archive that stopped for good once its own node had taken a snapshot, is the same fault.

**How it showed.** Four nodes had their disks replaced in turn, by the manual. Afterwards no node had the earlier blocks, receipts could not be had again, and a new archive stayed at block 0.

**Cause.** A snapshot took the ledger past blocks, and nothing fetched them. So each return lowered the number of copies for good, while the node said `serving`.

**Fix.** The gap is saved with the snapshot's checkpoint (`SkippedBlocks`). Once the node has caught up, `GapFiller` fetches all of it that is not released, and checks each block against the roster of its epoch.
The blocks get a receipt index of their own, saved with the gap's progress. The gap begins at the node's last checkpoint, since its own blocks after that were in no saved index either.
Until it lacks no block and no post the node says `filling in`, `/ready` gives 503, and `commons doctor` warns. The simulator's nodes do the same, and its final audit wants every unreleased block on every honest node.

**Tests.** `RecoveryTest.nothingIsLostWhenEveryDiskIsReplacedInTurn` and `aNodeIsNotBackUntilItHasWhatItSkippedAndItsArchiveThenGoesOn`, `SnapshotTest.itFetchesTheBlocksThatItSkipped...`, and
`ComingBackTest.everyDiskIsReplacedInTurn...`. The review's own forms of the first two were seen to fail before the fix. `RecoveryTest` had demanded the answer "skipped the blocks"; it now demands the first receipt.

**Rerun.** The review's script for storage-1 exits with 0. So do `outside.js run --seed 9009 --nodes 4 --seconds 15 --rate 200 --trial new-disks,recall` and `--seed 9025 --nodes 4 --seconds 15 --rate 150 --trial own-node,recall`.

**Cost.** A new message (`AskSkipped`), two tables, and a fifth phase in the status. A returning node downloads every unreleased block that it skipped, 122 bytes an action: what the archives lag by, or all history
where there are none. It asks for 32 blocks at a time, so by arithmetic it gets at most 320 a second from peers 100 ms away.

| Measured, on a machine with five times more work than cores | |
|---|---|
| `sim --scenario return --nodes 31 --peak-seconds 10 --rate-factor 0.25` | signs after 27 s and 224 MB; back after 111 s and 2,178 MB, of which the skipped blocks are 11 MB. Its stand-ins skip only the run's own blocks |
| Four real nodes, 650 to 1,700 blocks, from the empty disk until all serve | 15 to 31 s |
| The same with 30 MB of posts and uplinks of 10 Mbit/s, until `/ready` | 28 to 37 s. It was 5 to 12 s when `/ready` did not wait |

A load balancer that goes by `/ready` leaves such a node out for that long, and leaves out all nodes while a block or a text is on none. The lines of skipped blocks are history-1.
