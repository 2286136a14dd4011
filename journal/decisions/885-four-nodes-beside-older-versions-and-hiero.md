# 885. Four nodes, beside older versions and Hiero

All figures are real, from one AMD EPYC of 32 cores with AVX2 only, which ran nothing else. Its host had other tenants. Version 2 (`5994d4f4`), version 1 (`b1de3a53`), the baseline (`091b27b`) and Hiero 0.76.1 ran in turn, three times.

**Ours:** `bench --nodes 4 --node-cores 4 --state-gb 0.2`, each version with its own runner on the other 16 cores, and the fixed client. The workload is `peak.json` with the peak's mix throughout:
8 s at 8,000 a second, 6 s at 20,000 and at 30,000, 16 s at 40,000, and then steps of 7 s. The baseline's runner got the later ones' heap and collector.

Every receipt was verified. The final check takes 87 s, so it ran only in version 2's first turn, which kept every promise. In the other runs a patch to the runner skipped it, and clients gave up after 15 s instead of 90.

**Hiero:** its published `swirlds-platform-core`, four processes sharing 16 cores, each with a heap of 2 GB. Our application checks one Ed25519 signature for each transaction of 150 bytes, on every node, and does nothing else.
Transactions are made inside the nodes, and a wait ends when that node has ordered one. So it has no clients, reads, execution or receipts. *Tuned* sets `event.creation`'s `maxCreationRate` to 200, `period` to 1 ms and `maxOtherParents` to 3.
The two settings ran side by side, and changed halves between turns. The driver is not in this repository.

p50 / p99 in ms, by thousands offered a second. ∞ means that over 1% were given up, or never ordered.

| | Turn | 8, cold | 20 | 30 | 40 | 50 | 60 | 70 |
|---|---|---|---|---|---|---|---|---|
| Version 2 | 1 | 136 / 391 | 131 / 161 | 134 / 166 | 140 / 344 | 157 / 414 | 188 / 399 | 590 / 2,392 |
| | 2 | 129 / 336 | 131 / 163 | 1,171 / 2,818 | 3,621 / ∞ | 13,042 / ∞ | 9,896 / 14,483 | 11,731 / ∞ |
| | 3 | 134 / 684 | 132 / 158 | 136 / 173 | 145 / 578 | 171 / 1,004 | 401 / 1,851 | 2,179 / 5,014 |
| Version 1 | 1 | 136 / 369 | 139 / 176 | 141 / 175 | 156 / 227 | 508 / 1,278 | 586 / 2,490 | |
| | 2 | 165 / 725 | 182 / 545 | 194 / 958 | 1,262 / 5,571 | 2,474 / 6,881 | 3,277 / 5,472 | |
| | 3 | 138 / 451 | 140 / 175 | 152 / 206 | 175 / 426 | 983 / 2,392 | 618 / 3,867 | |
| Baseline | 1 | 141 / 281 | 157 / 229 | 172 / 313 | 319 / 1,155 | 1,425 / 3,949 | | |
| | 2 | 137 / 239 | 146 / 227 | 158 / 283 | 206 / 1,130 | 365 / 1,475 | | |
| | 3 | 151 / 272 | 168 / 313 | 177 / 326 | 1,180 / 13,238 | 5,079 / ∞ | | |
| Hiero | 1 | 380 / 478 | 381 / 580 | 452 / 1,630 | 2,275 / 5,744 | 4,587 / 6,451 | 6,769 / 9,443 | 11,654 / 22,020 |
| | 3 | 374 / 522 | 384 / 571 | 393 / 660 | 1,576 / 2,281 | 2,715 / 14,025 | 4,536 / ∞ | 5,916 / ∞ |
| Hiero, tuned | 1 | 91 / 263 | 89 / 129 | 165 / 548 | 1,992 / 5,868 | 5,164 / 9,291 | 7,349 / 16,563 | 11,377 / 22,556 |
| | 3 | 91 / 324 | 90 / 143 | 152 / 385 | 1,776 / 3,488 | 3,988 / 9,143 | 6,481 / ∞ | 8,028 / ∞ |

Version 2's steps went on to 90 and 80 in its first two turns, and Hiero's to 120. A later step's overload can lengthen the tail of the one before.

- **Twice version 1's rate is missed.** At best it is 60,000 against 40,000. The 70,000 against 50,000 of [796](796-version-2-timed-against-version-1.md) was not repeated on this machine.
- **At the peak version 2 has the lower median, but the higher p99,** in both good turns. Above 50,000 the runner works in four shares, as it did here for both.
- **Version 2's second turn collapsed,** and gave up 519,415 actions at the limit of 15 s. Its generator was 1.4 s late at the p99, against 4 ms otherwise. Version 1, which came next, was slow even at 8,000.
  Neither Hiero reported in that turn, and the script that sampled them stalled for seconds. So we suspect the machine, but it counted hardly any stolen time, and the baseline's run between them was its best. The cause is not known.
- The baseline gave up 14,638 in its third turn. No other run of ours gave up any.
- Tuned Hiero orders sooner than we give a receipt up to 20,000 a second, on 12 to 13 of its cores. At 40,000 all 16 are full.
