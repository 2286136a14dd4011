# A resumed port paid twice, and its rare wrong answers

**Found by** a model that had not written [the redesign](../decisions/v5-a-key-is-signed-only-if-it-is-new.md), by reading it. [A 402 in a stall](v5-n-3-a-refused-key-counted-as-new.md) has its own entry.

## A machine that is resumed from a snapshot of its memory

The run keeps its name and its next number, and its store is as old as its memory. So a key that the first life had paid was signed again, lost its number, and paid with a later one.

**Cause.** The store was compared with the ledger only at a start, and such a run never starts.

**Fix.** That comparison now comes before each signature, and before each answer about a key that the store lacks: has the ledger used a number of this run's that no key has taken here? All requests that come before a read begins share it,
and it runs beside the payment's other reads. If so, the fence is filed as *overtaken*. Every unknown key then gets 409 until the mirror is restarted, and the next run finds a gap. A 402 now uses up a number also if its key names the run.

| Option | Verdict |
|---|---|
| Stop once an action has lost its number | Our first plan, and too little. If the first life left a number unused, or the keys come back in another order, the repeat gets a free one and pays |
| **Read before signing** | Chosen. The first stays beside it, for a node that lags, where the rival has the same terms or is a 402's trace |
| Begin a new run within the process | It needs no operator. But each request that is under way would have to be judged again |

**What it costs** is lost in the noise of the only measurement. `PortBenchmark` ran twice each way on real processes, with phases of 4 and 6 s, on three cores of a busy machine, so a quiet run is owed. The new port also forwards references.

| Payments a second | Before | After |
|---|---|---|
| 1,000 connections | 412, 442 | 298, 481 |
| Batches of 100 | 656, 793 | 599, 775 |
| Batches of 1,000, from one account | 698, 521 | 330, 1,024 |
| Batches with sealed references | 466, 439 | 368, 580 |

**Open.** The read sees only what the first life's actions have done by then, at a node that does not lag. A snapshot from before the run's fence is not told from an older store, so a key that names that run is signed.
Keys that had passed the read when the snapshot was taken pay again, if the first life numbered them in another order and paid nothing after them: `norTwoKeysThat…` is expected to fail.
A resumed run that reaches no node says 402, as below. No test restores a real snapshot: they play the first life by signing with the run's numbers.

## The wrong answers

| It takes | What happened | Now |
|---|---|---|
| A second mirror has paid a key, and the account is then closed | It was read that the rules say *account closed* before they look at the fence, which would be a 402 | **It was no bug.** A closed account may still pay, so the fence answers, and the port gives 503. We had written a fix before its test passed without it |
| A lost store, and an account that is no longer in `--pay-as` | `GET` gave 404 for that account's paid key | 409, if any run of this store has found that account's gap. A store that has never met the account is the same as a new till's, so its 404 names the accounts that it speaks for |
| Two running mirrors with one store's copies, and the first reaches no node | 402 *unsent* for a key without the header, which the second may have paid | **Open** |

**The last has no fix that keeps the other promise.** The first mirror hears nothing, whether or not there is a second. So it gives 402 in both cases, or in neither, and a till that is cut off is promised its 402 by the deadline.
A lease would only put that choice off, and make each start after a kill wait it out. With the header `Port-Run` both promises hold. To give 402 without it only once the trace is on the ledger would mend this and n-3, at the price of 503 in every stall.

**"Never"** is now said only by `Filed.isNever`, which asks `Ending.isNever`. The port had decided two of its three cases by itself.

**Tests.** In `PortStoreTest`, `aRunThatIsResumed…` is the first case. `norOneWhoseNumberIsStillFree…`, `norDoesItCallSuchAKeyUnknown`, `norPayItIf…`, `a402ThatNamesItsRun…` and `aGapOutlasts…` are new, and failed before. `theEarlierMirrorDoesNotCall…` has the closed account.
`norIfItReachesNoNodeAtAll` is expected to fail.

## The rerun of the redesign's first cases, on real nodes

Those of clients-2, clients-5, clients-9 and outside-1 pass. The mirror refused outside-1's copy. clients-9 first ran into its own limit of 90 s on a starved machine, and passed on its second run.
Those of clients-7, 10 and 11, outside-6 and scale-3 were not rerun. That of clients-7 cannot run as it is: it has a second mirror pay from an empty store without the header, which is now refused.
