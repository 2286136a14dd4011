# A quick start, and the full size

On 300 real nodes at 632a5206 a first start with ten million members took 40, 56 and 95 s (half, 90%, the last), and restarted nodes voted
after 18, 30 and 47 s. The aims: a vote within 3 s of a kill among four and 6 s among 300, a first start within a minute, and service within 15 s of a cold restart.

All figures are real, from four cores of a machine whose load was 50 to 170. Trust the pairs and the processor times more than the waits. Each is one run unless it says otherwise.

## Each change by itself

| Change | Method | Without | With |
|---|---|---|---|
| Join the graph before the state loads | Ten million members, cold disk, under load: when the state was loaded, against the vote | 21.5; 17.7 s | 3.1; 3.4 s |
| The same | Two million, four idle nodes, the returning one on three cores and its peers on one | 8.4; 9.3; 7.4 s | 2.3; 3.7; 2.6 s |
| The node's AOT cache | That vote, in turn | 4.5; 3.7; 2.6 s | 2.3; 3.7; 2.6 s |
| Load a founding state once, and decode only accounts that have trees | First start alone, ten million with guardians, 2 GB, cold | 29.2 s, 79 core-s | 19.7 s, 50 core-s |
| Hash old founding posts in the background | The same with 15 GB | not run | 19.8 s |
| Read neighbouring entries of the cells' log together | `LedgerBenchmark open`, `-Dguarded=true`, ten million after 18 million actions, cold | 24.0; 23.0 s, 46; 48 core-s | 21.9; 23.4 s, 43; 43 core-s |
| Segments of at most 4,096 events | One real node of 300 under a light load: events in its log, and the time to read them | 46,721; 3.9 s | 20,170; 1.9 s |

Not measured by themselves: decoding segments side by side, loading the state only after the graph is rebuilt, and warming up only after that.
The first starts are from before [the posts' checksums were read](../bugs/bug-v4-a-flipped-bit-in-an-old-founding-post.md).

The node's cache gains less than I expected. With it the state took 6.9, 7.0 and 5.9 s, and without it 4.7, 4.7 and 5.1. I have not traced that.

| Processor seconds, three runs in turn | `--version` | `balance` | `pay` |
|---|---|---|---|
| 876a4b42 | 3.22; 2.66; 2.67 | 4.39; 4.69; 4.44 | 3.70; 3.50; 3.64 |
| The quick compiler alone, no cache | 0.50; 0.43; 0.55 | 1.44; 1.33; 1.42 | 2.02; 1.75; 1.76 |
| That, with the cache | 0.64; 0.59; 0.58 | 1.02; 0.85; 0.81 | 1.26; 1.21; 1.26 |

`pay` takes 0.35 of what it did, which just misses a third. The cache costs `--version` a tenth of a second.

**Among 300 the aim of 6 s is not shown.** With the runner and its 299 played peers on the node's own four cores, rebuilding the graph took 8 s, and the vote came
after 21 s. Twice it had not come after 19 s. In a profile of such a node alone the graph took under one core-second, and the compilers five.

## Trying to break it

- **Caches** that were cut short, missing, another build's, copied, read-only, beside changed jars, or under twelve other options of the JVM were used rightly or passed over.
  [A damaged one](../bugs/bug-v4-a-damaged-cache-stopped-every-start.md) was not. No second JDK 25 was tried.
- **Ten kills and losses of power** of one of four nodes, 1.5 to 4.5 s apart, and then two kills of all four, under 3,000 actions a second: every promise was kept.
  On so few cores most of them came before the state began to load. One node's state then took 34 s, since the threads that vote go first.
- **A damaged founding post** showed [a fault](../bugs/bug-v4-a-flipped-bit-in-an-old-founding-post.md).

## The full size

It has not run. A gigabyte of posts takes 1.42 GB of disk, and ten million members 2.7 GB, so 50 GB need about 80 with a run. The machine had at most 74.
The runner needs 16 GB of memory beside the node's 8, and with a heap of 14 GB under ZGC it did nothing but collect. On eight cores it could not play 299 peers at even
8,000 actions a second. [The benchmarks](../../docs/BENCHMARKS.md#a-large-state-and-starts) have 15 GB among 31 at half the peak, where the size changed neither the p99 nor the memory.
On a quiet machine with 32 cores and 100 GB of free disk:

    ./commons bench workloads/full-size.json --nodes 300 --real-nodes 1 --node-cores 4 --wan --client library --node-memory-gb 8

Guardians fill the 8 GB: 0.84 GB of their tails lay in mapped files, which eviction does not touch and a real limit would.

## An image of the cells is not built

A cold restart served after 32 and 37 s. In the first, the cells took about 12 s, the node's own blocks since its checkpoint 3.5, and the blocks that it had missed meanwhile 16.
So loading is the largest cause of the miss, and makes the catching up longer too.

An image would save the hashing and the overlay, but not the reading of 4 GB or the faulting in of as much memory: I estimate 5 s for the 12, and service after 17 to 20.
It is also only as new as its last writing. Under load a crash leaves up to 17 million actions to lay over it, in random order, unless 4 GB are written every minute.
It would pay after an orderly stop. The vote, which is what other members' receipts wait for, no longer depends on it.
