# The cost of an event among 300 nodes

**The problem.** Order, parents, decoding, the event log and the replica's tables took about 110 µs and 24 kB for each of 2,600 events a second. The estimated limit is near 35 µs.

**The method.** One real node of 300 under async-profiler, at 3,000 actions a second, read over the last 30 of 70 s:

    ./commons bench WORKLOAD --nodes 300 --real-nodes 1 --wan --client library --member-factor 0.1 --state-gb 0.01

The machine was shared and crowded, the runner was a bottleneck, and there is one run of each. The second had fewer events, so its figures are scaled by 1.17, the ratio of the
time that the two runs spent in SHA-256 over parents, which did not change. So they are rough. They are real, as processor ms in those 30 s, and MB of garbage.

| Part | Change | Before | After |
|---|---|---|---|
| The order | A round's forecast is kept as its result. Ancestors are in an array by round. A tie between lots reads no event | 910 | 650 |
| Who backs what | An event's new parents are found when it is chosen. When it came they were often all 300, and were listed | 448 | 280 |
| Decoding the parents' slots | Each goes straight to its place, in one array where there were two | 452 | 270 |
| The event log | A parent is recognized by identity. The writer wakes for 64 events, and not 16 | 670 | 470 |
| The replica's thread without BLS, the first two included | | 6,021 | 5,280 |
| Garbage of decoding | | 641 | 450 |
| Garbage of the replica's thread | | 598 | 440 |

In `AdmissionBenchmark`, with old and new side by side three times, an event took 34.7, 36.0 and 37.1 µs before, and 28.9, 29.3 and 32.1 after. The simulator's reports for `hoard`, `fork-bomb`
and six random seeds stayed the same to the byte. Its `Costs` are unchanged, since these figures are too rough for that.

**What failed.** Plain arrays of words in place of `BitSet` in `Ancestry` gained about 1 µs, which is within the noise, and were taken out. All the changes but the tie's together gained nothing in
the benchmark. The profile there blamed `Round.cellOf`, and the cause was beside it: sources without tickets all tie, and each tie followed three cold pointers to learn a creator that the cell's number tells.
The time goes to cache misses, and not to instructions.

**What is left** is about 90 µs, in no large piece but for BLS, which is a further fifth of the replica's thread (four tickets and a certificate in each round).

- SHA-256 over 12 kB of parents' names takes 7 to 10 µs, and gathering them 3. A fingerprint over groups of creators could reuse the hashes of whole groups, but changes what is signed.
- Some ten passes over 300 parents take 1 or 2 µs each. Carrying the sources as one bitmap from the wire to the log would remove them. It needs a second way into the graph, which the simulator would not exercise, since its nodes share events.
- The thread wakes up to 1,000 times a second with cold caches, and a quarter of its time is in `tick`.
- The mempool was 6% of the thread at this rate. It was not measured at the peak, and is unchanged.
