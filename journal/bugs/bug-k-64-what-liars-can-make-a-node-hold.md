# k-64: Among 300 nodes, liars could fill a node's heap

Mended for the default heap of 4 GB, and open for the 3 GB that is advised above six million members. **Found by** calculation ([620](../decisions/620-one-allowance-against-hoards.md)). No network has been run under this attack.

**Cause.** Three limits added up: 128 rounds of full payloads (1.3 GB), an allowance of forks for each pair of a peer and a forker (1.2 GB), and each liar's buffer (0.6 GB). With names and backed forks it was 3.6 GB.
That sum missed a term: an event that has been checked also keeps its decoded actions until it is applied. With them it was over 5 GB.

**Fix.** To refuse events would be a deadlock, so a node accepts what it did before, and keeps less of it on the heap.

- Payloads beyond 256 MiB go to files without names (`PayloadSpill`), and are read back and checked when they are needed. The same holds while the log is read at a start.
- Beyond 64 MiB of payload that waits to be applied, a check keeps only its verdicts, and the event is decoded again (`SignaturePool`).

**Measured** once, with those two classes in one process and no graph. They were given 43,527 events of 32 KB of transfers: 128 rounds of 99 liars, 55 of the others, and 19,800 forks that nobody checks.
The live heap was 3,711 MB before, and 503 MB after. The files closed at the collection after their events were dropped.

**What is left** is 3.0 GB by calculation, since liars can spend their allowances on made-up names of parents, and the buffers are as they were. To keep names on the disk too would take a change to `Hashgraph`, and was not tried.

[With shares of the heap](../decisions/v5-one-budget-of-memory.md) it is 2.9 GB for a heap of 3 GiB, which has room for 2.15. The shares do not help much, since the largest terms follow from the roster. Two changes were worked out on paper, and not built:

| Term | Now, MB | Change | Then |
|---|---|---|---|
| Allowances | 1,200 | Keep the names of older parents on the disk, as payloads are. Eight bare events for each pair of seats stay | 670 |
| Liars' buffers | 620 | Share the buffer's eighth fairly among the senders that use it, with no least part of 6 MiB. An honest sender may then have 4 | 400 |
| Backed forks, and names at the floor | 500 | The first change takes some of these too | under 500 |
| Payloads, decoded actions and 128 rounds of events | 600 | | 600 |

Both are needed, and together they only just reach the aim. Packing the names, at 40 bytes for 72, would save 380 MB alone. Each touches what a node that is behind can pull, so it needs runs of 300 nodes under `hoard-for-each`.

**Tests.** `PayloadSpillTest` and `SignaturePoolTest.beyondABoundItKeepsOnlyTheVerdictsAndDecodesAgain`, each seen to fail with a planted bug. `WorstCaseMemoryTest` has the new sum, with three terms that it had left out. Its case of the smallest heap is still expected to fail.

**Cost.** Beyond the bounds a payload is written twice and decoded twice. Below them there is only the counting.
