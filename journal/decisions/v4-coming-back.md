# Coming back: outlines, one filler, and 48 million missed actions

**The problem.** [On 300 real nodes](v4-where-the-time-goes.md), half of 99 restarted nodes served only after 86 s. They replayed 30,000 to 55,000 actions a second, while they also took and checked the gossip.
Paused nodes fetched up to 1.1 GB. The return after 20 minutes had only ever been calculated.

## The changes

| Change | Why |
|---|---|
| **Outlines** (`BodyOutline`, version 4 only) | A node that votes first took each action twice, in an event and in its block. Now it fetches each action's tag and outcome, fills in the rest from its events, and checks the body's hash as ever |
| **No checks while far behind** | Those rounds come as blocks, which need none. If no block comes, the applier checks the round itself: only a vouched event is ever taken unchecked |
| **No long block twice** | Certificates made answers seem short, so hundreds of long ones were asked for at once, timed out and were repeated. Short answers now have their own line, and patience counts the queue |
| **A long snapshot gets the whole link** | After five million actions the others have long done without the node. It listens again if they stop |
| **One `Filler`** | It replaces three fetchers with a loop, a check and a penalty each. Skipped blocks and lines are checked off the ledger's writer |
| **A pause resets a client's silences** | In a blackout each silent node lengthened the wait for the next, up to 33 s |

## What each gains by itself

Simulated, one seed each: 31 nodes at the peak, the library client, and each change switched off by a patch that was not kept. The ten busiest nodes are killed for 4 s, start in 11 s, and are then held to 1.6 cores.
Ledgers take 8 µs an action. The figures are sums over all nodes and 45 s.

| | Answers fetched, MB | Signatures checked, millions | Members' p99, ms |
|---|---|---|---|
| All three | 702 | 37.2 | 840 |
| Without outlines | 1,369 | 37.2 | 844 |
| With checks as before | 697 | 45.8 | 836 |
| With repeats as before | 701 | 37.2 | 831 |
| None of them | 1,348 | 45.8 | 840 |

**They save the link and the processor, but in the simulator no time.** Held to 1.6 cores, the ten did not serve until the load and the limit had ended, and then took 5 s in every row.
With four cores, 11 µs an action and a kill of 8 s, they served after 27.2 s at the median (38.4 at most) with all three, and 26.0 (37.4) with none. They had received 201 MB against 233.
There the ledger's one writer is the limit, and it gains on the peak only by its own margin. The guess that spared checks would speed up the replay is thus not shown. It may hold on real, starved hosts, which were not tried.
The others' p99 stayed under 0.9 s in all seven runs, so ten nodes that return together did not slow them.

Repeats did not arise there, so only `BlockSyncTest` shows that change. The last three were not measured by themselves.

## Really run

One real node on four cores and 200 Mbit/s, with 299 played peers on four more, two million members and 2 GB of old posts. One run, on a machine that was busy on its other cores, just before `d54533bb`.
`ReturnBenchmark` feeds the absence as fast as the played ledger takes it, and the peak goes on during each return. The seconds count from the start of the process.

| Disk | Missed, millions | Snapshot begins | Is loaded | MB | Level | Votes | Serves |
|---|---|---|---|---|---|---|---|
| Its own | 48.0 | 3.8 | 21.2 | 236 | 32.5 | 23.0 | **29.9** |
| An old copy | 51.6 | 4.0 | 21.8 | 238 | 31.1 | 44.6 | 44.7 |
| The founding state alone | 55.4 | 10.4 | 28.4 | 238 | 38.1 | 51.4 | 51.4 |

- The first meets the aim of 30 s with nothing to spare. The other two listen for 15 s for a copy of themselves, which is safety and was left alone.
- The snapshot came at 15 MB/s, since **the played peers went on pushing** 7 MB/s of events, which real ones stop. They stop too now, but the run was not repeated. By arithmetic that saves 5 s, and the replay of those seconds.
- After the snapshot it replayed 1.2 million actions in 11 s, at 76,000 a second at first and 150,000 later.
- The older posts then came at 12 MB/s. No run waited for all of them.
- **Not run:** ten million members, a disk without even the founding state, and a paused node.

## Replaying alone

Real: `LedgerBenchmark replay`, 2.26 million actions among two million members, in turn, on three cores that another process also used.

| Thousands a second | | | |
|---|---|---|---|
| `876a4b42` | 105 | 108 | 112 |
| Version 4 | 124 | 141 | 150 |

The medians differ by 1.31 times, which **misses the aim of 1.35**. Both take 32 to 35 core-seconds, so the gain is that of [syncs off the writer](v4-the-ledgers-costs.md), and none of it comes from the changes above.

## A blackout at 300 simulated nodes

`sim --workload workloads/blackout.json --nodes 300 --client library`, one seed. All 823,915 actions got their receipts, every promise held, and all 300 nodes answered by second 141, 21 s after the last had power again.

The quorum had power at second 90. The model's start takes 11 s on an average processor, so the nodes ran from second 97 and answered from 103. Blocks were certified again at 107, and receipts came in bulk from 110.
The backlog of 240,000 was gone at 120. That **misses the aim of 10 s** from the start of the processes: the modelled start alone is longer, and predates the quick start. The longest wait was 84 s, against the 90 at which a client gives up.

## Attacked before it was merged

`OutlinesUnderAttackTest` has lagging countersigners meet false outlines, forgeries while no outline comes, a forker with a loss of power, a change of roster, and peers of version 3. No answer was wrong.
But [a liar's outlines cost it nothing](../bugs/bug-returns-1-false-outlines-cost-nothing.md). No liar was tried on real processes.

Seeds 74000001 to 74000260 passed, and 17 of the first 200 filled outlines. Of the disasters 73000001 to 73000208 one failed, by [an older fault](../bugs/bug-returns-2-a-declared-rollback-forgotten.md).
