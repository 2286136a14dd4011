# Signatures near their limit

**The problem.** On the busiest node of 300 at the peak, cryptography took an estimated 0.94 of 2.75 cores: others' actions 0.54, clients' 0.22, events 0.09 and BLS 0.09. Every node still checks every signature, and every verdict is still the library's.

All figures are real, in processor time, on a shared AMD EPYC with AVX-512 whose load was about 100. Times drifted by a third, so trust the pairs.

## What each change gains

Microseconds a signature: the median of three runs in turn, with the worst in brackets. The library took 34 to 50. The old code is `876a4b42`.

| Batch | Old | New arithmetic alone | All changes | AVX2, one run: old, new |
|---|---|---|---|---|
| 384 | 8.6 (9.0) | 6.1 (6.6) | 6.8 (6.9) | 13.0, 9.1 |
| 128 | 10.9 (11.2) | 7.1 (8.0) | 6.8 (7.8) | 15.7, 9.4 |
| 128, one in 200 forged | 23.0 (23.5) | 14.1 (15.2) | 10.9 (11.4) | 32.4, 15.9 |
| 24 | 18.8 (19.1) | 11.4 (12.8) | 11.3 (12.9) | 22.6, 14.7 |
| 24, one in 200 forged | 22.6 (22.7) | 13.5 (15.4) | 12.5 (13.9) | 30.7, 19.6 |
| One event | 45.0 (45.6) | 46.0 (48.4) | 24.0 (24.8) | 30.9, 26.8 |
| Two events | 44.3 (45.1) | 45.8 (48.9) | 15.6 (16.8) | 32.1, 18.7 |

Nothing but the arithmetic touches the first row, whose last two medians differ by the drift: two earlier pairs had 5.6 and 5.0, and 6.1 and 5.8. Alternating in one process shows the small gains:

| Change | Before, after |
|---|---|
| Five longs for six doubles, on 8 lanes | 5.8, 4.9 |
| A repeated key is one term; senders as in the peak | 6.2, 6.0 in a batch of 384; 5.8, 5.5 in one of 768 |
| Batches of 768 for 384. Those of 1,024 gain 1% more | 6.2, 5.8 |
| BLS without repeated group tests, and with one Miller loop for two | about 1,340, 1,100 for a ticket, added up from its parts |

Four real nodes at 8,000 a second, one profiled run each: a client's signature took 43 µs before and 20 after, and another node's 12.0 and 7.4. A door there gets only some ten in 5 ms. The wait's median was 134 ms before and 247 after, and 137 against 149 and 254 in shorter runs. Every stage was slower, the nodes ran at the lowest priority, and the new ones had other changes too. **So these runs do not show that the wait is no longer.** By design it grows by 2.5 ms on average.

## The arithmetic

The Vector API has no wide product. With **five longs** of 51 bits, doubles estimate each column and 64-bit products give its exact low bits. Without AVX-512 that is three times slower than before, so other machines get **six doubles**, each product split by two fused multiply-adds. The twelve doubles of [630](630-signatures-in-batches.md) are gone.

**The proof** had to change, since both kinds round on purpose. `KernelsTest` runs the generated source on exact polynomials, in which each limb and each rounding is a bounded unknown. The bounds follow, and the prime must divide every coefficient of the error. So it proves the result too, where the old test proved only that nothing rounds. The kernels that only move limbs are tested, not proved.

**The choice** is a race of the two products, so that the JIT compiles the rest once. Its first form picked the loser on a real node, and on one of four in the next run. Wrong guesses: a failed intrinsic (neither kernel allocated), and the wrappers' tiers (calling the kernels directly still erred twice in 24). For some milliseconds after it is compiled a kernel is sometimes reached three times as slowly; why is unknown. With the laps spread over 90 ms, 40 races of 40 were right. The race delays the vectors by 0.2 to 0.5 s, and by 2 s in the worst run. Until then the library checks. No compiled kernel was thrown away in a minute of a real node's load.

## Forgeries, and the door

One forgery in 200 spoils half of all batches of 128. **Each lane now sums up to eight signatures** by Straus's method, so a forgery sends only its lane's eight to be checked apart. We expected that to beat the joint equation on clean batches of 24 as well. It only ties.

The account of savings is gone. A verifier keeps the recent share of forgeries, and takes the way whose expected cost is least. It reckons that each forgery spoils a batch of its own, so no arrangement of them wastes more.

Clients' turns **gather for up to 5 ms**, and less when 128 requests come sooner, so that the door's slots do not cap its rate. The first after a pause does not wait. Joining the other nodes' batches would save an estimated 0.02 core more, and would let a stranger spoil those.

**A copy is not checked again.** The door and the pool share a table of 131,072 whole ids. Only good ones go in. Its gain was not measured apart: a copy costs a look-up.

## Events

Events mostly arrive alone, and waiting for more would lengthen a round. A known key has eight tables, so the lanes that a small group leaves idle now take some of them. The self-test times that way too. A guessed share of a full group's price had left lone events to the library.

## Tried or weighed, and dropped

| Idea | Why not |
|---|---|
| Prefetching a known key's table entries | Built. The misses only moved: 12.3% + 6.5% of the time, for 18.7% |
| A cache of decompressed keys | Not built. A key takes about 0.55 µs to decompress. After merging perhaps 30% would hit, and each look-up misses the processor's cache |
| Tickets in batches | They would have to wait for each other, and an event is not valid until its ticket is |
| Checking only tickets that some event chooses | It changes a rule. At 0.046 core, tickets are now as dear as all events' signatures |

## Verdicts

`commons signatures` found no difference from the library in 18.1 million signatures on 8 lanes of longs, and 16.8 million on 4 lanes of doubles. Both had the same seeds, and the first 7.7 and 6.4 million ran before batches grew to 1,024. Doubles on 8 and on 2 lanes had 0.2 million each. Seeds 101 to 124 later added 24.7 million on 8 lanes of longs, again without a difference. That makes 60 of the 100 million that we wanted: a million take a core three minutes. It asks the joint equation, the lanes' sums, single lanes, and known keys in groups of every size. Intel and ARM are untried.
