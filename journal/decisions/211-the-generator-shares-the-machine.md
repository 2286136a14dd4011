# 211. The generator shares the machine

**The problem.** With [210](210-an-old-receipt-costs-one-page.md) the outage held on 19 cores in one run, and collapsed in the next two. Those cores are
hyperthreads of a shared host: `openssl speed ed25519` verified 10,000 a second on one alone, and 5,400 to 9,600 on each of the 19 while other work ran.
The run needed 14 cores at the best of times, and then more than there were. Profiles of the nodes showed no other waste. The generator took 4 cores, and 8 once it was behind.

| Found | Done |
|---|---|
| Its loop spent 29% of its time in a heap of timers | Timers share ticks of 0.1 ms. The loop fell from 0.83 to 0.65 core. |
| The loop ran for 0.75 of each second, and queued behind other threads for the rest | It goes first, where the system allows that (`Niceness.goAhead`). **That did not help by itself**: the next run collapsed sooner, on a slower machine. |
| When it was behind, 6.5 GB of its heap were arrays of longs, which we take for busy treasuries' used numbers in queued answers | A read's value is dropped once it is verified. |
| ZGC, without huge pages, made all of it slower | G1 with huge pages and compact headers, for `--wan` runs of real nodes. |

The collector mattered most. A short copy of `outage.json` at `--rate-factor 0.8`, one run each, minutes apart:

| | Generator's cores | Its loop's | The three nodes' | Its pauses |
|---|---|---|---|---|
| ZGC, 20 GB, 8 threads for connections | 3.4 to 4.5 | 0.55 to 0.70 | 9.0 to 10.5 | |
| G1, 16 GB, 4 threads | 2.5 to 2.8 | 0.29 to 0.32 | 9.3 to 10.2 | 35 to 54 ms, every 9 s |

Four threads account for about 0.3 core of that. Eight were kept, since they verify a block's receipts sooner. The pauses count in the waits, and would show in a p99 of
200 ms, so other runs keep ZGC. Neither the load nor any check was changed.

**Not built:** signing the whole run ahead. It would save one more core, for 4 GB of signatures and a minute or two before the clock starts.
