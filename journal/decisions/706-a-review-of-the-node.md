# 706: A review of the node's new mechanisms

Somebody who wrote none of it read the code of 701, 710, 721, 722, 730, 731, 741, 742, 751 and 781, and then ran it. The aim was a lost action, a wrong answer, a fork, a stall by under a third, or unbounded memory.
**None was found.** Two faults that cost time are mended in [705](../bugs/705-one-liar-set-the-beat.md).

## Real processes

One run each. The machine had a load of 100 to 400 on 32 cores for most of that time, so **no time here is a measurement.**

At their rates the runs from outside reach few of the new paths. So the first three ran `5785a289` with other constants: all full chunks of state in mapped files, 32 cells to a chunk, a cache of 8 KiB for pages,
bulk files from 16 KiB, blocks gathered from 512 bytes, and a checkpoint every 2,048 actions. In the second, the nodes' maps and RocksDB's logs showed that files were mapped and taken over.

| Run | Faults | Verdict |
|---|---|---|
| Outside, 4 nodes, seed 7057: 34,253 actions | Forks, withholding, an old disk, kills of half and of all, power losses, a split | All 25 kept |
| Seed 7061: 22,040 | Power losses of one, some and all; pauses; repeated kills | All 25 kept |
| Seed 7072, `--trial full-disks`: 17,371 | Full disks, which halted nodes 15 times | All 25 kept |
| `bench`, 48 nodes with a beat of 300 ms: 1,942 | 15 killed for 25 s. Then 9 paused for 12 s, before all were back | Every promise kept, and none given up. The only warning was of the missing hardware address |
| `bench`, 4 nodes, 6,000 a second: 541,258 | A power loss of one, a pause, a power loss of all | No wrong answer, but **11,969 were given up** after 90 s. A node used 0.6 of a core, the backlog began before any fault, and the runner called itself a bottleneck. It was not repeated |

`commons signatures`, from seed 70501, found no difference in 3.5 million more signatures: 2.5 on 8 lanes and 1.0 on 4. Each also went through a known key's tables.
With the 47 million of [630](630-signatures-in-batches.md) that is half of the 100 million wanted. Those were checked before the lanes' sums were rewritten.

## Suspicions that came to nothing

| | |
|---|---|
| A replay has other waves than the first run, since it lacks the actions without effect | Only an account's lines and salt are written at a wave's end, and no action's rule reads them. **One that did would fork the state** |
| A torn cell makes a reader loop, or allocate without limit | Its length is one write, and bounds the walk over the tails |
| A power loss leaves a bulk file without the rest of its write | Nothing finds it. A snapshot's header can meet such a body, and that block's receipts then come from the body |
| The release rate takes a lag that no load has caused for a queue, and starves everybody | Simulated at 7 nodes, one seed, with two dead and one 2 s away: p50 / p99 of 5.4 / 7.6 s, against 5.3 / 7.4 at `03dea6fc`. With 1 s, 2.9 / 4.5 against 2.9 / 4.2. The rate has a floor, and is zero only until the next review |
| A vouch is counted for another fork | `vouch-for-any-fork` and `vouched-for-by-a-third` are still caught |

## Tests that were changed

Those of the replica, the links, the verifier and the state's arrays are as strict as before, `ForgedForkTest` included. Four follow a changed design: `TempoTest` sizes events for up to 400 ms,
`AvailabilityTest` lets an allowance take several forks, `MeshTest` hangs up on silence later, and the slow lane's test went with the lane.

## Not done

- A state that is really beyond 7 GB. A mapped file that cannot be made, in a real node: the supervisor or the event log always halted first.
- Liars among more than 40 real seats, and signatures on 2 lanes.
- `PullBudget` was only read. A liar that pushes its event after an honest peer has supplied it takes back what that peer earned. So liars can drain other accounts than their own, down to their steady rate. What that costs is not known.
