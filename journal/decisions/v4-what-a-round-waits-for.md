# What a round waits for

**The problem.** With 201 of 300 [real nodes](v4-where-the-time-goes.md) up, the median wait seemed to be near 2.5 s even without a freeze.

## What the real run says

Read again from its probes and its clients' records. Times are in ms, and stages are means of the median node.

| Seconds of `crashes.json` | A round | Mempool | Ordering | Certifying | Late elections | Clients' p50 / p99, for each two seconds |
|---|---|---|---|---|---|---|
| 56 to 68: 201 up and no backlog. From 60, the others start on the same hosts | 389 | 216 | 1,153 | 477 | none | 1,744 to 2,326 / 2,277 to 2,949 |
| 96 to 104: 60 are paused | 314 | 264 | 1,463 | 322 | 48% | 1,826 to 2,916 / 2,654 to 3,883 |
| 124 to 136: 60 are slowed | 266 | 186 | 1,158 | 279 | 49% | 1,384 to 2,129 / 1,998 to 3,031 |

Without seconds 28 to 56, the peak had 1,384 / 3,080. Three guesses of that entry were wrong:

- **The wish for 200 ms did no harm.** A node stepped 3 ms after its last source had come. The time that a supermajority takes would by itself have raised the wish to its limit. `Tempo` is unchanged.
- **The 0.66 s in the mempool was the backlog.** Without one it is half a round and 20 ms. Ordering takes 3.0 rounds, which is the least without [early shares](v4-no-early-shares.md), and certifying one and a quarter.
  So a bare supermajority waits 4.75 rounds, and only their length can give.
- **Retries cost little.** 0.9 for each action come to under 200 a second at a node, or 0.01 of a core (calculated). Nor is the entry node the tail: in a steady second the p99 is 1.3 times the median.

Most of what took over 2.5 s, outside the freeze, was in the pause. That had other causes than the bare supermajority.

## The changes

All are pacing, and none bears on safety.

| | Cause | Change | Mutant |
|---|---|---|---|
| Starved | The last event of a round was mostly a starved host's, and as long as any: real ones carried some 165 actions a second, and the median node 206. Such a node seems only 20 to 30 ms late to itself, since it loses the rest in the kernel | With no seat to spare, a node that countersigns carries an eighth, and forwards the rest. On the real hosts, ten of the slowest did so for nearly every block | `starved-nodes-carry-as-much` |
| Slow links | A node behind 50 Mbit/s that rounds needed took 580 ms to upload an event (calculated) | It carries an eighth too, unless it has a backlog | `slow-links-carry-as-much` |
| Costly | [A bug](../bugs/bug-v4-a-laggard-found-honest-creators-costly.md) held nodes with lagging ledgers for 400 ms in every third round | See there | |
| Tickets | After a slow round all timely nodes took themselves for late, and kept their tickets back. Only those over 400 ms late showed theirs, which then won with some of the voters | A node shows its ticket if it is over 50 ms behind the beat and hardly any event of the round has come. A straggler never does | `only-stragglers-show-tickets` |

## What they gain

**Simulated:** 300 nodes, `--hosts throttled --client library`, the mix of `crashes.json`, one seed, without the final audit. A patch traced each round's last event, and let a sync's answer go ahead of the gossip, as a real node does.

| 99 killed for 13 s | A round | p50 / p99 |
|---|---|---|
| Before | 300 | 1,466 / 2,089 |
| **Starved alone** | 251 | 1,303 / 1,638 |

| The three faults within 42 s | p50 / p99 | Worst second of the pause | Its fifth second | Worst of the slowing | Late elections | Found costly |
|---|---|---|---|---|---|---|
| Starved alone | 1,589 / 5,603 | 4,489 | 2,621 | 6,848 | 21% | 1,791 |
| **All four** | 1,458 / 5,079 | 3,457 | 1,966 | 6,422 | 12% | 39 |

The last three were run only together, but the trace tells them apart. Costly removed the slow third round. Tickets took the rounds with under 50 tickets from 15 to none. With slow links needed, rounds took 350 to 500 ms for 420 to 1,130.
That run is harsher than `crashes.json`, since the links slow 2 s after the pause has ended, and its nodes are not back yet. A healthy peak of 12 s had 811 / 1,122 before, and 815 / 1,130 after.

## On the trunk

Simulated at 300 nodes, with `--hosts throttled --client library`, one fresh seed each. A patch traced the rounds and ended each run at its last receipt, so there was no final audit. Nothing was given up, and no monitor fired.

| | Seed | At | p50 / p99 | Earlier, under another seed |
|---|---|---|---|---|
| `peak --peak-seconds 8` | 723 | `e50cf4f6a` | 807 / 1,147 | 819 / 1,155 |
| `third-down --peak-seconds 12` | 722 | `e50cf4f6a` | 1,401 / 1,827 | 1,556 / 2,605 |
| `crashes.json`, whole | 721 | `2f1b8c81e` | 1,155 / 2,392 | Only within 52 s: 1,729 / 3,686 |
| `liars --peak-seconds 8` | 724 | `e50cf4f6a` | **5,177 / 8,978** | Never run so |

These include other changes to the replica than this entry's. In `crashes.json` the p99 of a second is 2,400 to 3,200 for five seconds after the kill, and then 1,550 to 2,200 with 201 up. It is over 2,500 for one second at the pause, and one at the slowing.
Creators were still found costly 2,569 times in that run, which was not examined.

**The liars' run was not traced, and has no twin without these changes.** All its attacks and the change of roster fall within the 8 s. For four seconds there were one or two rounds a second, and 72,000 tips were passed over.
At 31 nodes, `liars` keeps its limits, as do all scenarios of `sim --check`. `slow-hosts.json` and `blackout.json` were not run again.

## What lost

| | Result | |
|---|---|---|
| **Instalments.** While a round waits, a node sends its next event's items ahead, every 100 ms. The link joins them again | Rounds of 311 ms for 310, and with the slowest hosts unloaded 267 for 263 | Built in `b6d2c3a79`, and not kept |
| A lagging node makes its own event before it admits those that waited for its last source | 290 for 279, which is within the noise | In that commit too |
| An event waits up to a quarter of a round for the sources that would make it firm | With 219 voting, late elections fell from 16% to 11%. The wait was 999 / 1,483 for 1,004 / 1,458 | Removed |

I had expected most from instalments, since a fifth of the load has rounds of 176 ms. They brought a third of a round's events 20 ms sooner, but not the last: a starved host needs as long for the bytes whenever they come.
The real rounds agree. They took 327 ms with 10,000 actions each, and 389 with 29,000.

## What is left

- **A countersignature takes a round.** After the median node's decision, the 151st share is signed at 30 ms, collectors have their sum at 125, the slowest laggard has read it at 237 and signed at 281, and the certificate is there at 379.
  No step is large, and the laggard's own is spent behind the next round's events.
- **The collector stops starved hosts** for about 200 ms in every 4 s, real, and others for 50. In the simulator, a network without pauses had rounds 7% shorter, and one without lost packets 10%.
- **Slow nodes that are needed first sit out,** each counting on the others, until a round has lasted a second. That is the worst second of the slowing above.
