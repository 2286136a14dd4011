# 360. A simulator that charges for the processor

**The problem.** The simulator flattered. At 300 nodes it gave the peak a p99 of 0.88 s and `crashes.json` 3.7 s, where real machines gave 1.8 and 7.8.
Its nodes started at one instant, never paused, and spent no time on signatures or the graph. So it could not judge a change of pace, which is what was to be changed next.

## The options

| | For | Against |
|---|---|---|
| Add noise to the schedule: late starts, a pause every 2 s, 6 ms more on each hop | a few lines; it gave 890 / 1,127 | The 6 ms is a fudge. No load slows anything, so no node paces itself by its processor, and no vouch is late. |
| Charge each task the time that it takes on the simulating machine | follows the code by itself | A run would no longer repeat, and signatures are stand-ins. Not built. |
| **The real node's threads on four cores, at measured costs** | the feedback that made real runs collapse ([097](097-three-hundred-machines.md)) is in the model | The costs must be measured again when the node changes. |

Costs are charged where the replica meets its host (a message, an event that is logged, a check, a block), so that rewriting its inside leaves them in place.

## Where the costs come from

Each is a thread's cores in the run of one node among 300 at `797ebef`, over what that thread did in a second. None was adjusted after a simulation.

| | Cores there | Over | Cost, µs |
|---|---|---|---|
| signatures in events | 0.86 | 16,400 checked, 40,000 parsed | 48, and 1.5 |
| links | 0.33 | 2,800 events, 14,000 messages in and out | 45, and 14 |
| the replica | 0.48, and 0.12 at four nodes | 2,800 events of 290 parents; 40,000 items; 1,000 ticks | 0.44 a parent, 1 an item, 40 a tick |
| applying | 0.25 | 40,000 actions | 6 |
| disk and log | 0.24 | 40,000 actions, 2,800 events | 5, and 16 |
| clients | 0.20 | 8,800 requests | 20 |

The replica's split into parents, items and ticks is a guess that fits both sizes. The same benchmark at `b8db2d5`, on the development machine with
`--state-gb 0.05 --time-factor 0.4 --node-heap-mb 4500 --node-java-option=-Xlog:gc:file=gc.log`, used 2.08 cores instead of 2.73, so that machine is near the fast end of the
factor of two. Its collector stopped it every 3.6 s for 31 to 64 ms, which gave the pauses. A restart took 11 s on the machines that were compared, about half of it in `fleet node`.

## Against real machines

[SIMULATOR.md](../../lab/README.md#the-simulator) has the table. It is `./commons sim --scenario peak|crashes --nodes N`, seed 1, with the simulator of
`b6d7e7a` over the replica of `b8db2d5`. `peak` is 30 s long and the real one 120. Without faults the ratios are 0.81 to 0.93. **With them three of four miss the aim of 25%**, at 0.66 to 0.75.

| 300 nodes | Simulated | Real |
|---|---|---|
| the median node's cores at the peak | 2.03 | 2.1 |
| elections that took an extra round | 32% (7% at 100 nodes) | 21% (3%) |
| signatures that a node checked: the peak, `crashes.json` | 40%, 62% | 41%, 68% |
| from a restart to the next event, 99 at once | 28 s, the last 36 | 23 to 30 s |

**A wrong guess:** that the gap was the test network's tunnels, which took up to 0.8 of each machine's cores, and the retries of reads. A throwaway build charged
55 µs more for each message and retried reads. It was not kept, since the target has no tunnels and it explains little:

| p50 / p99 | As it is | With tunnels | Real |
|---|---|---|---|
| the peak, 100 nodes | 716 / 939 | 721 / 1,026 | 770 / 1,160 |
| the peak, 300 | 1,048 / 1,525 | 1,100 / 1,702 | 1,200 / 1,800 |
| `crashes.json`, 100 | 1,194 / 3,583 | 1,218 / 3,579 | 1,600 / 5,400 |
| `crashes.json`, 300 | 1,901 / 7,043 | 1,866 / 5,707 | 2,800 / 7,800 |

The last row also shows how much one run's p99 is worth there: it depends on whether the paused nodes are back when the next fault begins.
Not tried, and the likeliest causes: the API of that day refused clients 8 million times, by rules that the simulator never ran, and each refusal costs a fixed client 2 s;
the generators themselves ran late; and TCP halves its window after a loss.

## What it costs

The peak at 300 nodes takes three to four minutes on eight cores. A profile is flat, and most of it is the replica's own code: counting vouches is about a fifth.

## The figures to measure the replica against

`c0a0b2c` has this simulator and the shared clients, and the replica before its mechanisms were merged. `./commons sim --scenario NAME --nodes 300 --first-seed S`, p50 / p99 in ms:

| Scenario | Seed 1 | Seed 2 | Seed 3 | p99 at healthy nodes, seed 1 |
|---|---|---|---|---|
| `peak` | 1,040 / 1,663 | 1,040 / 1,696 | 1,073 / 1,638 | |
| `third-down` | 1,737 / 3,965 | 1,778 / 4,014 | 1,753 / 3,981 | 2,097 |
| `slow-third` | 1,933 / 2,916 | 1,925 / 2,867 | 1,950 / 3,146 | 2,802 |
| `liars` | 1,384 / 3,998 | 1,434 / 4,096 | 1,450 / 3,965 | 3,195 |
| `lossy` | 1,270 / 1,704 | | | |
| `crashes` | 1,753 / 4,686 | | | 4,653 |
| `third-back` | 1,663 / 4,047 | | | 4,030 |
| `return` | 1,044 / 3,260 | | | 3,228 |
| `hot-node` | 1,769 / 3,965 | | | 2,146 |
| `fork-bomb` | 1,028 / 3,785 | | | 3,506 |
| `fork` | 1,221 / 5,308 | | | 5,243 |
| `withhold` | 1,860 / 4,948 | | | 3,916 |
| `stall --peak-seconds 3` | 36,438 / 63,439 | | | |
| `hoard` | **collapsed** | | | |
| `weak-uplink` | **collapsed** | | | |

Those that ended kept every promise and gave nothing up. The last two were stopped without a verdict, with a million actions open and the rounds nearly still: `hoard` made four
rounds in 40 s, and `weak-uplink` one in 8 s. The weak node is needed, since a third are down, and its clients' answers alone are more than its link carries ([361](361-limits-and-stages.md) changed how they queue).

**Why `hoard` collapses** is the protocol, and not the processor: that only supplies the first slow round. With the mechanisms merged (`22590fb`), `weak-uplink` held at 300 nodes, at about a round a second, and `hoard` still
collapsed. At 100 nodes and a twentieth of the load it does so too, if half the nodes pause for 3 s as the hoarding begins: five rounds in 17 s. In a stuck round every suspect's tip is chosen, all nodes must then pull the
hoarders' private chains, and that makes the next round stuck as well. Two throwaway changes, one run each: calling a round stuck only at three times the last one's length gained nothing;
withholding that pardon for up to 20 s after a long round let the rounds recover within 9 s.

On this commit `crashes` is further from the real 2,800 / 7,800 than the table says. It has a new admission path and other draws, so it is neither the same replica nor the same run.
