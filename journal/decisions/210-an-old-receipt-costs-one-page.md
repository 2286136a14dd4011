# 210. An old receipt costs one page

**The problem.** `outage.json` at 40,000 actions a second collapsed into retries within 70 s of its kill. The threads that check clients'
signatures were nearly full, and we took the 20,000 retries a second for the reason.

**That was a wrong guess.** In a short copy (phases of 30, 150 and 10 s, the kill at 30 for 100; `--nodes 4 --wan --state-gb 0.5`, 19 cores)
the retries stayed level, while the busiest node's two threads rose from 1.2 to 1.6 cores. Of their samples in Java, 92% were in
`History.receipts`. The workload sends 200 old actions a second again, and each had its whole block, of about 8,000 actions, read, decoded
and hashed for one receipt. The longer a run, the fewer are in the cache. [094](094-the-ledger-on-the-receipts-path.md) had noted that cost, and found it small at 300 nodes.

| Option | |
|---|---|
| More threads, or others, for it | Not built. The machine had no cores left to give them. |
| Refuse a replay with the proof that its number is used | Not built. A member who lost a receipt could not tell that from a rival's use of the number. |
| Save the subtrees' roots, and hash one stretch of the body | Not built. It still reads over a megabyte each time. |
| **Save the ids and outcomes in pages of 256, with the pages' roots** (`ReceiptPages`) | About 36 bytes an action, dropped when the index forgets them: 1.2 GB at most. |

Short blocks have no pages, and a block without its pages is read as before, so an old disk needs no change.

| One run each | Before (`457bbcd`) | After (`62aa423`) |
|---|---|---|
| samples in finding receipts, in 12 s of one node | 307 | 16 |
| those two threads, late in the outage | 1.5 to 1.6 cores | 1.2 to 1.3 |
| p99 of all actions, ms | 9,699 | 3,637 |
| the generator's lateness at p99, ms | 1,720 | 62 |

The second run also had the generator's cheaper timers ([211](211-the-generator-shares-the-machine.md)), and the first had a profiler in the generator.

**What is left** on those threads is signatures. With one node of four down, each of its clients' actions goes to all the three others at once, and each checks it:
20,000 needless checks a second, about a core in all. To hand a repeat to its carrier unchecked would save that. But then the outbox would hold items that get
their node suspended if it ever carries them itself, so it was not built.
