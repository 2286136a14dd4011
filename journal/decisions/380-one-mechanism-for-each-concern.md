# 380. One mechanism for each concern

**The problem.** The replica had grown by a patch for each bug: 212 numeric constants, six engines that asked, waited and retried, and ten
records of a peer's faults. It had to become faster, and nobody could say what a change would break.

**The steps.** `4860d06` moved and renamed it by a script. That was done just before the scenarios got their limits, not after, and the same seeds' reports were not compared across it.
`22590fb` merged the mechanisms.

| Was | Is | The one idea |
|---|---|---|
| `Repair`, and the timeouts of blocks, chunks and epoch changes | `Fetcher` | the quickest holder with room; a window for each peer; every fourth try also to anyone |
| searching upward for holders, idle gaps, a clock for stalls, finding richer sponsors | `MissingEvents` | holders and sponsors are passed down through the buffer |
| shuns, grudges, rests, spoilers, a bucket for bad signatures | `Reputation`, `Offence` | a debt in milliseconds, for one role, that runs out |
| the link's health, the rations' share, three signs of a clog | `LinkEstimate` | cut while every echo queues, grow with each that does not |
| buckets for old events and for catching up | `SendQueue` | urgent at once, the rest in what is left |
| `Author`, with safety as the last of six conditions | `DoubleSignGuard`, `Pacer`, `EventCreator` | the guard has no graph and no clock, and ten tests of its own |
| `Context` | constructors | |

| | `b8db2d5` | before the merge, `4860d06` | after it, `22590fb` |
|---|---|---|---|
| numeric constants | 212 | 220 | 105 |
| lines | 7,799 | 8,524 | 8,698 |
| lines without imports, comments and blanks | 5,317 | 5,803 | 5,717 |

**The constants were halved. The lines were not cut.** The fair queue, the slowdown and the stage timer had added 700 before the merge. What the merge then deleted, it spent on
constructors: without the bag, each dependency costs an import, a field, a parameter and an assignment. Part of the halving is also that timers which meant the
same now share one of five time scales, so their values moved a little.

## What failed

All of these were mine, and all were found by tests, seeds or a second reader.

1. **One estimate of the link is not one speed of regrowth.** With the pulls' quota following the estimate, liars used each gain at once and thin links swung to a stall (`ThinLinksTest`). The quota now grows back ten times more slowly.
2. **Passing holders all the way down at once** cost more than the events did: 300 simulated nodes under `fork` ran at half their speed. It is now one step on arrival, and a sweep from the top.
3. **A sponsor that came late was not passed down,** and a forker could stall a node for ever (seed 87). [391](391-an-attack-on-the-changes.md) has its twin and five more holes.
4. **Buffered events did not count towards the slowdown.** A test failed, and passed again when an unrelated change shifted its run. On the failing run the buffer was still growing after two minutes, so the fault was real, and was mended on that run.
5. **Alerting a peer to a fork only after two rounds.** Under a fork bomb rounds take seconds, so unaware nodes went on building on forkers. At 300 nodes 225,000 actions piled up, against 150,000 before. The alert goes by time again, and only the penalty by rounds.
6. **Dropping a forker's events that nothing waits for** (`531467a`) made that worse, since the unaware nodes' events needed them next.
7. **An old epoch's events left the queue after the epoch had ended.** The simulator took one for the sender's own, and reported a fork.

**Wrong guess:** that the replica's cost while it is behind did not matter. The simulator charges nothing for that, and only its own wall time showed it.
