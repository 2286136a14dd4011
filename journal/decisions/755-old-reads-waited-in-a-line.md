# 755: old reads waited in a line

`long-run.json`, shortened to 2,000 actions and 600 reads of old posts a second for 90 s, with no faults. Seven real nodes kept 1 MB each. They shared four cores with the clients, three archives and other work,
so actions waited for seconds and the waits say little. One run of each.

| Step, each on top of the last | Reads given up, of 198,000 | Reads' p99 |
|---|---|---|
| Single posts get 64 threads of their own, where all old reads shared 16. Over the wide area | 16,398 | |
| Those threads no longer give way to others. On loopback, as is the next | 17,241 | |
| A seat reads 16 questions for cells at once | 0 | 2.0 s |

The first two were guesses. They stay by arithmetic: the busiest of seven nodes gets 190 reads a second, which at 100 ms each are more than 16 threads can wait for.

The cause was at the holder. `SyncServer` read one answer at a time in each lane, and began the next only at the replica's next turn. That suits blocks. But a busy replica has only dozens of turns a second, and each gave one cell.

**Not measured:** the p99 over the wide area on machines with time to spare, with or without a third down, and the whole `long-run.json`.
