# 404. Three hundred real nodes again

The simulator gave 745 / 963 for the peak ([402](402-near-peers-repair-a-lost-packet.md)). Real machines gave **1,262 / 2,769**, and the starting point 1,712 / 3,752 on the same ones.
So the wait is a quarter shorter, and the aim of 1,000 is missed by far. Each figure is one run; [BENCHMARKS.md](../../docs/BENCHMARKS.md) has the set-up.

**These machines were worse than the last.** `b8db2d5` had 1,200 / 1,800 on others. Their hosts kept back between nothing and a sixth of the processor time on the 25 that I read, and a third on one that had fallen behind.
The test network's tunnels took another 0.7 of a node's four cores.

## What the nodes' own metrics showed, at `9a97791a`

1. **The beat stood at its slowest,** 200 ms, all through the peak. `Tempo` slows it when the machine is three quarters busy, and counts the tunnels, the time kept back and the threads that yield. In the simulator a node is half busy, and that never happens.
2. **At 110 ms, in the quiet first phase, about a third of the elections were late,** with the code still being compiled. The simulator has under one in a hundred.
3. **The busiest nodes lagged.** Their applying took 220 ms against the others' 80, and their answering 75 against 25. One client machine's share had p99 4,000, and the other seven had 1,720 to 2,070.

## A quicker beat gains nothing there

I guessed that the first was the bottleneck. A throwaway build forced the beat to another value every 15 s of one run at the peak. Its nodes were late to start, two on starved hosts never caught up, and it was ended without its checks.

| Beat, ms | 200 (the run above) | 165 | 145 | 130, twice | 120 | 110 |
|---|---|---|---|---|---|---|
| elections that were late | none of 16 | 14% | 35% | 45%, 27% | 49% | 77% |
| ordering at the busiest node, mean ms | about 800 | 800 | 810 | 890, 740 | 780 | 850 |

What a quicker beat saves, late elections take back. `Tempo` was left alone.

## What to try next

- **Give the simulator these stragglers first:** machines that lose their processor for tens of milliseconds at a time, between signing an event and sending it. It has only the collector's pauses, so every figure of 402 is for a kinder network.
- Such a node cannot know beforehand that its witness will be late. It can see afterwards that few endorsed it in time, and sit out while there are seats to spare. That was not built.
- Let a node that lags pass its members' requests on, as one that is catching up does. The p99 belongs to the few busiest.

## Twice the peak, on 100 of those machines

At `29ceb72b`, with 80,000 offered a second, all four cores were full and applying took seconds. Goodput began near 55,000, and sank to under 30,000 as the clients' retries grew to two million a second.
After 150 s, 48,000 actions had been given up, and the run was ended without its checks. So overload does not yet keep its goodput at that size.
