# The ledger's costs: syncs off the writer, the frozen rules, the upgrade's pass

All figures are real, from `LedgerBenchmark` with two million members and a node's options, on a shared machine whose load stood between 80 and 300 on 32 cores.
Times are processor time unless a rate is given, and drifted by a tenth between runs. Most pairs ran once, side by side. Bytes of garbage repeat to within a few percent.

## Replay

**Problem.** Since [k-9](../bugs/bug-k-9-a-late-disks-list-is-incomplete.md) a fetched block is synced before a reader sees it. The writer waited for that a third of its time, and replay fell to 127,000 actions a second.

| Option | Actions a second, on a calmer day | |
|---|---|---|
| Gather 32 certificates, then wait for one sync | 165,000 | It needs a timer for a slow stream of blocks, and the writer still waits |
| No wait | 180,000 | Unsafe: only the bound |
| **The certificate waits, and the writer goes on** | | It can reach that bound, and needs no timer |

`CertificateQueue` saves each fetched block, keeps one sync under way, and certifies what that has covered. The node and the benchmark both use it. Safety does not rest on it: `Ledger.certify` still
saves and syncs a fetched block if nobody has. With more than 32 blocks waiting the writer waits too, and so it does at an epoch's end and before a snapshot.

**Gain by itself,** in turn on six crowded cores: 80,900 and 96,100 a second before, 126,700 and 142,000 after, at the same 28 core-seconds. In turn with `876a4b42`, on whatever cores were idle: 137,400 and 127,900, against 89,700.
Two other runs of that release were starved of cores or stopped, as was one of the new code. No returning node was timed.

**Two traps.** A block of the node's own may wait behind a fetched one, and have another fetched after it. It must then be saved too, or the disk would have a hole. To save every waiting block ahead would
have been simpler, but a slow disk would then have held each receipt for a sync for ever after. And a sync may end after a later block was published, so `durable` only rises. That takes a race of two threads, which no test forces.

**Tests.** `CertificateQueueTest` cuts the power at every step of the disk, and two mutants hold it. Two cases of `BeyondTheFaultModelTest` called the method that is gone. They now stop the queue at its first receipt, and one reads only what was synced.

## The frozen rules

In the payout's mix the writer took 12.1 µs an action under version 3, against 6.9 under version 4, and the ledger made 14.5 kB of garbage. It now takes 9.2 µs (8.4 in another run) and 8.7 kB. The shares are the profile's, before the change:

| Change | What it removes, µs |
|---|---|
| Only accounts go back after each wave, since lines touch nothing else. Co-ops were recoded both ways every 16 actions | most of 1.5 |
| A record is read from its bytes, and not decoded, encoded and decoded | 0.9 |
| A frozen action takes its id from the live one | 0.3 |

Admission decodes an action once for each question, not twice, and hashes it no more. That was not timed. A test for `Outcome.DONE` by `equals` would have dropped salts, which `equals` ignores.

## The upgrade's pass

Ten million accounts took 2.9 s on the writer. Now all cores pick the few accounts that can change, and a plain one is passed over by its flags and roles. That takes 1.7 core-seconds, or 2.4 with the compiler:
1.3 s on two crowded cores, and an estimated 0.6 s on four. The first form copied each record into a new array, and saved next to no processor time.
Accounts with guardians are still decoded whole, and one with over eight roles has its tree read by the writer. Neither was timed.

## An action

The profile is flat. Of 12 µs, trees' hashing takes 2.9, the disk's thread 2.0, cells 2.0, quotas 0.9, lines 0.7 and the rules proper 0.7. No large lever was found that keeps the roots.

| Mix | Writer; trees; disk, µs | Garbage, kB |
|---|---|---|
| The payout | 6.9; 3.1; 2.8 → 6.6; 3.1; 2.2 | 7.7 → 6.3 |
| Every day's, a third posts | 8.2; 4.2; 4.1 → 8.2; 4.4; 3.5 | 9.4 → 7.8 |
| A row of a pay run, warm | 3.4; 2.7; 1.2 → 3.1; 2.4; 1.2 | |

Only the disk's gain is beyond the noise. It comes from merging a checkpoint between two arrays without branches, from runs of the exact size, and from lines that are copied as bytes. These were not timed apart.

**Left out.** SHA-256 in 16 lanes gains 0.5 µs, only with AVX-512, and would be a second cryptographic primitive of our own. Transfers on the records' bytes gain 0.6 µs, and are a second copy of the rules.
Files in place of RocksDB would gain at most 0.8 µs, for a migration.

## Coding history

Warm, it takes 2.0 µs an action at 4 seats and 3.0 at 300, not the 7.5 of a young node at a low rate. It now takes 2.4 to 3.0 at 300, with 2.6 kB of garbage for 3.6, and gives the same roots.
A page's texts are read in one pass (0.3 µs in the profile), a full group of lines is decoded twice and not six times (0.2), and rows share their memory. The texts are read without a snapshot, for which a compaction would keep an erased one.
