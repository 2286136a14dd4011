# 615. A review of the one-step rule, the allowances and the batch verifier

By a reader who wrote none of them. It found no fork and no loss, and one stall ([616](../bugs/616-made-up-forks-crowd-a-poll.md)).

## The verifier ([630](630-signatures-in-batches.md))

**The bounds are accepted.** `LimbBound`'s rules are sound, and it runs on the generated source. Two things are outside that proof and hold by reading: plain sums take some 25 bits, and `Scalars`' columns stay under 2^63.

**The randomness is accepted.** Each `Equations` has its own AES-256 stream under a key from `SecureRandom`. A weight has 127 bits, is used once and never leaves the process. An instance that throws is not used again.

A second generator, on its own `BigInteger` curve, made 12,000 signatures whose verdicts follow from how they were made: every torsion part in A and R, small, non-canonical and random points, A = ±B, R = ±A,
S + kL, and S ± 1 in pairs that equal weights would cancel. The rule agreed on all. Three threads then drew batches of 1 to 512 from them, through one `VectorUnit`.

| Real | |
|---|---|
| 8 lanes | 43,843 batches, no wrong verdict |
| `-XX:UseAVX=2` | 25,138 batches, none |
| `-XX:-UseFMA` | the self-test gave up after 22 s, and the library was used |
| C1 only | the self-test had no outcome after ten minutes and 13 s of a core, so the library stayed in use. With the vectors forced: 68 batches, none wrong |

## The rule and the allowances

Read against the code, without a finding: the four steps of the argument; silent elections after a jump; junk at the floor; that a signature covers the parents' slots and the ticket; the time; the guard at an epoch's end;
borrowed sources; and each table that a liar can add to. The rescue's own code was not read. "One round in fifty" without a low ticket holds for large rosters. Among four it is one in sixteen.

Real processes, on four cores of a crowded machine, so their waits say nothing. One run each, with the library's client, at 60 to 200 actions a second:

| Nodes | Faults | |
|---|---|---|
| 7 | a forger and a withholder | every promise kept |
| 7 | a fork bomb by two; two lose their power, and one of those is killed again | kept. No round while more than two were faulty |
| 7 | a forker, an emptied disk and an old one | kept |
| 4 | a forker, a pause, and all three others lose their power | **P6 broken:** the three ended by SIGHUP while frozen, as when the shell that started a run exits ([601](601-the-runs-from-outside-on-version-2.md)). No other promise broke |
| 4 | the same, started with `setsid` | kept |

Hoards and timed witnesses cannot be ordered of a real lying node, so only the simulator has met them.
Its seeds 7150001 to 7150120 kept every promise, with 616's fix. Of their 24,095 actions 63 got no receipt: 61 were told `already-used`, and two to ask another node.

**The P3 report of [order-15](../bugs/order-15-well-signed-junk.md)** is no bug. The run was repeated, and the refused action is account 0's number 0, which the junk is signed for.

## Tests that are weaker than at `41a25a62`

| | Justified? |
|---|---|
| known-3's expected failure went with `DrawTest` | No. `ReadingEnemyTest` restores it for the new rule, with a blind enemy as its control |
| So did liars that time their events among 100 and 300 seats | Partly. The scenario `timing` has 31 nodes, and the two camps among 300 have passive liars |
| The fork bomb in `LiarsTest` no longer shows that anything was refused | Partly. Its limit on memory stays, and `ForkSyncTest` has refusals |
| Three tests no longer assert that nothing came by the slow path | Partly. That path went, but nothing says that polls do not now hide the same bugs |
| `SponsoredForksFillTheHeapTest` went | Partly. `ForkSyncTest` counts what is taken, and the memory is only computed |
| Two mutants of the guard are caught by its unit test and its model, where a whole network caught them | Yes. The round of slack is no longer needed for safety, and the model demands it |
| The paper, Hiero's vectors, coins, budgets, sponsors, self-parents in `SendMonitor`, and their mutants | Yes, their mechanisms went. But no outside reference is left: the twin has the rule's author |
| `QuorumMonitor` allows one round more if a liar began it | Yes |
| `payroll` may send 33 and 15.5 Mbit/s, for 28 and 14 | A real cost ([611](611-the-beat-of-one-step-rounds.md)). Its waits were tightened |
| `AncientParentTest` runs 2 s longer | Yes. It needs as many samples |
| `LedgersBehindTheirLogsTest` gives three rolled-back nodes their shards again | Only since the promise is weaker: sealed history has no whole copy |

`SetupTest` is as strict as before, and two of its cases now read what a peer is told. `DoubleSignGuardTest` is stricter.
