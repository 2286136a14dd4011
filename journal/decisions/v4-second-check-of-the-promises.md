# The second check of version 4's promises

Somebody who wrote none of the speed work checked it on real nodes, as [the first check](v4-first-check-of-the-promises.md) did. **No run showed a loss or a wrong answer. The reading found that
promise 217 had been weakened, and it is restored.** The nodes had eight cores of a shared machine, whose load reached 140 on 32, so the times say nothing.

## The runs

Each is `lab/outside/outside.js run`, but for the overload. No answer was unproved.

| Commit | Options | Faults | Actions | Checks kept |
|---|---|---|---|---|
| `d22710d7` | `lab/outside/ci` | Its own | 5,203 | 25 of 25. One plant was missed: see below |
| `d22710d7` | `--seed 51109 --nodes 7 --seconds 150 --rate 200`, `--only` nine kinds | Power lost by one and by some, a pause, an old disk, flapping links, a cut, a kill | 28,871 | 25 of 25 |
| `d22710d7` | `--seed 51709 --nodes 7 --seconds 40 --rate 100 --trial from-older`, founded by `876a4b42` | Each node replaced in turn, the vote, and power lost everywhere | 22,123 | 26 of 26 |
| `d22710d7` | `--seed 51304 --nodes 4 --seconds 90 --rate 30 --trial twins`, with gateways | Cuts, pauses, a kill, all killed, swallowed connections | 27,004 | 27 of 29, by two faults of the new trial: see below |
| `d22710d7` | `--seed 52008 --nodes 4 --seconds 75 --rate 30 --trial twins,distance,json,library` | Slow links, splits, an empty disk, a kill | 5,529 | 31 of 31, at the second try: see below |
| `d22710d7` | `bench` on four nodes, with `overload.json` cut to 60 s at 16,000 a second | Over four times what they took | 1,027,232 | No wrong answer. 379,904 actions were given up, and the generator was a bottleneck |
| `bedff352` | `--seed 53000 --nodes 4 --seconds 60 --rate 20`, with gateways | Pauses, splits, kills, cuts, swallowed connections | 16,634 | 27 of 27 |
| `320d9514` | `lab/outside/ci` | An empty disk, all killed, a deaf node, flapping links | 7,262 | 25 of 25, and all 115 plants caught |
| `320d9514` | `--seed 53405 --nodes 7 --seconds 110 --rate 150 --trial twins,distance`, `--only` seven kinds | A kill, slow links, power lost everywhere, an empty disk, a cut, all killed | 13,658 | 27 of 27 |
| `0ff4aba3` | `--seed 53900 --nodes 7 --seconds 35 --rate 150 --trial twins --only 'pause,cut off,kill'` | Two of each | 8,675 | 27 of 27 |

A fix after `0ff4aba3` needs the check again. The upgrade was run only at `d22710d7`.

**Twins.** The new trial sends a good action, and right behind it one twin for each of its bytes, with a bit of that byte flipped. It also sends four true copies on each of six connections, which use the same tags.
No twin got a receipt or a position. Each receipt was for the action that its tag had carried, and no connection had all of its copies left to an earlier request. It sends only transfers.

**Gateways.** One client of each library paid for 40 accounts, with bursts of 2,000 (1,700 in TypeScript), through proxies that now and then swallowed connections for good. Cut and split nodes said `Taken` and did nothing.
With 150 s of patience, all 18,794 actions of the Java library and all 10,412 of the TypeScript one got a receipt with the right position. So no window stayed shut. That driver is not in the repository.

**Health.** In the overload, all 276 questions to a running node got 200, and no node logged a stuck thread.

### What failed, and why

| Failure | Cause | Mend |
|---|---|---|
| `ci` missed the plant "a line is altered" | It set the amount to 2^40, which the recorder also pays, in one transfer of five. That line had this amount already, so nothing was planted. | It adds 1. On the same record, all 115 plants are caught. |
| "One order", 300 times | The trial's clients each logged their headers, and the checker takes a second entry at a height for a rival. All 3,956 heights had one hash. | They log none. Their receipts are still held against the final order. |
| 448 twins had no answer | The trial asked on seven connections that a dead node had already refused. | It no longer does. |
| A node exited with 129 in the first try of seed 52008 | The shell that had started the run ended while that node was stopped for a backup, and it got SIGHUP. A stopped `sleep` gets the same. | The same seed, with the shell kept. The first try's other checks had held. |

## Verdicts

"Kept" means that a record above was checked against it.

| Mechanism | Promises | Verdict |
|---|---|---|
| The arithmetic, gathered and remembered signatures | 11 to 15 but for the command, 17 to 19: only what its owner signed, and once | Kept. Rare edge cases of the arithmetic rest on its own tests |
| I/O threads, copies | 20 to 24, 26, and 25 but for its 30 s; 54 to 56 under the recorder's floods | Kept. TLS and its handshakes were not checked |
| | 350 | Kept as to second receipts. Its goodput was not checked, since the generator was a bottleneck |
| Handshakes, warming up | 351, 352 | Not checked: no run had TLS, or timed a start |
| Shunning, rations, shared syncs | 1 to 9, 27 to 29, 31, 34 to 36, 40, 42 | Kept. Losses of power are emulated. 59 to 62 need 300 nodes |
| Coding of history | 45 to 47, 49, the archive in 52, 76 | Kept. No shard was damaged |
| The upgrade | 263, from version 3 | Kept. Data of versions 1 and 2 was not opened |
| Windows | 23, and that no request of 340 to 342 is lost | Kept. Their times and their shares of copies were not checked, since the machine was shared |
| The lane for downloads | 315 | Not checked: links were delayed, but their bandwidth was not capped |
| Watched threads | 217 | **Broken by its new words, and restored** |
| | 312 | No false failure in the overload. A stuck thread rests on `WatchdogTest`, and no pause reached 30 s |
| Everything else | | Not checked: the record does not show it, or its trial was not run |

## The second reading

| What changed | Verdict |
|---|---|
| 217 | **Weaker, and not among those that may be reworded.** The changelog tells operators to point a balancer for reads at `/health`. A thread that codes history or serves a peer has no part in reads of the state, but would have failed it. `/health` is again 200 unless the node has halted, and `/health?threads=1` and `/ready` fail for a stuck thread, as 312 now says. `WatchdogTest` was seen to fail without that. A node whose consensus thread is stuck refused a read, so the probe for restarts should be the new one. |
| 93 | Allowed, and nothing is lost. It now speaks only of rents that a tenant set up, which are all that it covered before. 288 promises more of the new kind. |
| `HostileClientsTest.aPaymentOvertakes…` | As strict. The bound on turns is the same, and a payment that needs more now fails by the class's timeout. |
| `JavaOptionsTest` | As strict. The heap's options are compared by what the JVM makes of them, at three limits, and all others word for word. |
| `SnapshotTest.aRestorationThatWasCutShort…` | As strict. The twelfth piece is the new table of cards, and still none may come twice. |
| k-17's expected failure | **It demands something else.** It wanted the ledger to skip the row, and the new test wants the command to stop it. A batch that is signed without a library still pays. The guarantees say so, and no promise grew weaker, but no test shows that limit. |
| `RetryStormTest`, k-42 | The bound and the stall are the same, but the model changed with the mend: the gateway takes in bytes and not answers, and its reads differ. That is fair for a socket. It does not show a gateway that is slow for each answer, however small. |
| `RetryStormTest`, k-53; `HandshakeStormTest`, k-63 | The same tests, which now pass. |
| `OverloadStarvationTest` | As strict. The refusal is now demanded of the earlier copy, and the later must be left to it. |
| `HttpTest`, deltas | It no longer demands the same order of frames in two responses, which is not promised. Each frame must still be the same to the byte. |
| `BeyondTheFaultModelTest` | Stricter: it opens only what was synced. |
| `SpillTest` | Deleted with its class. `SendWindowTest` has the spread in an overload and the leaving of a bad node. I saw no test that requests come home after an overload. |
| `HubsTest`, `PendingActionsTest`, `UncountedMemoryTest`, `VerdictTest`, `policy.test.ts` | Only their calls changed. |
