# 832: Batches that are only looked up

**The problem.** [710](710-a-state-that-outgrows-memory.md) left open that liars can cause reads for which nobody is charged. A junk payment causes one or two, and `WastedItems` soon rations its carrier.
But to count a batch's touches, the ledger read the payee of every row with a reference, before the ration or the signer's key had been looked at. 99 liars' links carry a million such rows a second, and a batch counts as one item.

| Option | |
|---|---|
| Look at the signer's key first | A lying co-op's members can sign good batches, which the ration then leaves out, free of charge |
| Count five touches for each row, unread | Honest pay runs with references would take five times as long |
| **Ration batches among themselves first,** by the touches that their bytes show (`RoundTouches`) | Those that lose there would hardly have fitted. Each node still has its turn |

Real, one run each on a crowded machine: `LedgerBenchmark run FOLDER 4000 4 1`, with a million members, all in memory.

| µs of the applier's thread for each honest action | Before | After |
|---|---|---|
| No liars | 6.7 | |
| `-Dliars=99 -Daim=batches` | 21.3, and it fell behind | 8.2 |
| `-Daim=junk`: 59,000 payments a second under false keys, with no `WastedItems` before them | | 10.5 |

**Left.** A state that is larger than the machine's memory has still not been run. There each junk payment may read a page, as an honest one does.
