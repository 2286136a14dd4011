# Two hours on seven real nodes

No run had lasted over ten minutes. `lab/outside/hours` is now one command for that. It ran once, with a network that `876a4b42` founded and `dc48c231` took over. So **it did not run the last changes of version 4.**

**No answer was wrong and nothing was lost. Memory, descriptors and the p99 did not grow, and every node served 1.5 s after the split ended. But two of its 29 checks failed:** see below.

## The run

The recorder made 20 moves a second beside its other clients, with a flood of 3 MB each minute. Five plain payments a second gave the p99. Each node had a heap of 768 MB and `history = 1 MB`.
That came to 292,588 actions in 143,250 blocks. After five minutes each node was replaced in turn, and version 4 was voted in with one down. No two blocks were then over 0.6 s apart. From minute 70 to 100 the network was split three against four.

The figures are medians over the nodes and minutes. The heap is that after a collection.

| Minutes | What happened | p50 / p99, ms | Memory, MB | Heap, MB | Threads | Descriptors | Disk, MB |
|---|---|---|---|---|---|---|---|
| 0 to 5 | Version 3 | 644 / 1,830 | 441 | | 50 | 177 | 11 |
| 5 to 12 | The upgrade | 937 / 4,517 | 612 | 74 | 61 | 177 | 19 |
| 12 to 17 | Version 4 | 607 / 2,498 | 644 | 117 | 79 | 194 | 31 |
| 17 to 22 | Another network starved the recorder | 3,394 / 15,934 | 657 | 143 | 79 | 195 | 37 |
| 22 to 50 | | 521 / 1,960 | 694 | 110 | 79 | 196 | 66 |
| 50 to 70 | | 705 / 2,412 | 737 | 107 | 90 | 219 | 95 |
| 70 to 100 | No quorum | | 691 | 79 | 133 | 223 | 111 |
| 100 to 113 | | 238 / 908 | 689 | 101 | 143 | 219 | 123 |
| 113 to 120 | | 265 / 993 | 733 | 102 | 143 | 219 | 149 |

- **The return.** No payment that was sent in the half minute after the split took over 1.1 s. Nobody helped the nodes.
- **Descriptors** rose once, by about 23 near minute 52, and then stayed. The cause was not sought.
- **The disk grew by about 1.5 MB a minute,** although history was released all along, and one node had read 63 MB of it from the seats by minute 70. A quarter of the disk was shards. How much of the rest was state, and how much awaited compaction, was not measured.
- **The p99 before the split says little.** Builds and other networks shared the five cores until then, and fewer did afterwards. The recorder's priority was raised in minute 23. So the run shows that the p99 was near 1 s at the end, and not that it fell.

## The two checks that failed

| Check | Cause | What was done |
|---|---|---|
| The threads grew by over a quarter, from 90 to 143 | Reads of old posts and of archives have pools of 64 and 16 threads, which start one by one and never end. One node had them all by minute 40, and no node ever passed 160 | Nothing. They are bounded, and memory did not follow. The check stands, so **the command fails** until idle threads end |
| One action was not settled at the end, so the run was broken off | The recorder's treasurer sends every batch twice. By minute 17 it had spent its quota for failures, and was rightly refused. That also left the run with few pay runs | It now takes a new payer every 100 runs. Nobody else has read that change yet, and the two hours were not run again |

So the last stage did not run, which asks every node about the past, fetches all blocks again and searches the archive for erased texts. The other checks were made on the blocks that the recorder had followed, which had no gap, and on 319,368 receipts, 176,765 reads and 6,842 statements.

## What I guessed wrong

- **That it would take 1.5 cores.** It took four. With no delay between them, seven nodes make 20 blocks a second at any load, and the recorder verifies each certificate.
- **That the checker would cope.** It searched all claims and all of an account's lines for each read. With two indexes it takes about five minutes and 3 GB for this record of 0.9 GB.
- **That a day is only a longer run.** Other clients' quotas for failures would end too, the steward's soon after two hours. A longer run therefore slows all clients in proportion. No run of a day has been tried.
