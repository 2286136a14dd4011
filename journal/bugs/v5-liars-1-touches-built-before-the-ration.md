# liars-1, halts-1, liars-4: every touch was built before the ration was asked

**Found by** two models that tested real nodes, one as a Byzantine seat and one as ordinary members.

**How it showed.** Eight events of 1 MB, full of cancellations of a schedule that did not exist, ran every honest node of 768 MB out of memory. Sixteen did that to one of 4 GB.
So did 2,000 refused schedules from one member, which named three accounts with a due motion. The round was in every log, so each start ran it again.
With 120,000 cancellations one member made the others wait for up to 10 s.

**Cause.** `RoundTouches` made and kept the list of every action's touches, and then rationed by the lists' sizes. The length of a list followed from a field (the rows of a schedule)
or from a record (all that an access names), and not from the action's bytes. A cancellation of 152 bytes became 770 objects, and a schedule of 763 bytes 24,902.

**Fix.** `Touches` gives `Places`: a count, and a way to list them. Only actions that the ration has let in are listed, and only if pages may be on disk. A schedule's pieces and a poll's further
places are counted by arithmetic. What an access names is counted once for each account and round. The counts are the same as before, so it needs no new version, and a network that has halted goes on.

| Option | |
|---|---|
| Give cancellations a case in the first ration, by bytes | Changes what a round defers, so it needs a vote, and a halted network cannot vote. It mends one kind |
| Remove the repeats from a schedule's list | The same |
| Build each list, and keep only its size | Bounds the memory, but not the work: up to 79,000 bytes of garbage for a byte. The frozen rules of versions 2 and 3 now do this. They have no schedules, so their worst is an account with 900 proposed officers |
| A second function that only counts | Two functions that must agree for 57 kinds |
| **One function, whose parts may stand for many touches** | Chosen |

Bytes allocated by the ration for each byte of an action, if every account that it names has 900 proposed officers, 16 mandates and a due motion. In one process, by `TouchCostsTest`:

| Kind | Every touch listed | Now |
|---|---|---|
| Send a schedule | 79,448 | 316 |
| Cancel a schedule | 20,088 | 43 |
| Approve a schedule | 19,881 | 34 |
| Propose a schedule | 14,476 | 31 |
| Settle held credits | 5,617 | 22 |
| A vote, a payment, a departure, a change of a claim or a rent | 2,100 to 2,330 | 14 to 36 |

A batch took 266, since each of its rows of five bytes has nine touches. But batches are first rationed by their bytes, so that is paid for 48,000 rows a round at most. What stays in memory is one claim for each action.
Since rows and rolls are kept packed, a batch takes up to 399 and a roll 43. Our first form took 593 for a schedule, all of it in nested streams.

**The waiting was not mended by that alone.** A cancellation still counted 770 touches, so 31 a second got in. The rest took no position, counted against no quota, and were sent up to eight times.
With the mend `UNCHARGED_READS` it counts no more than its payers' trees have pages, and the rule looks only at the batches that are stored. A member with a tree of hundreds of pages can still have
its cancellations carried for nothing, which is [k-83](bug-k-83-actions-carried-for-nothing.md). To refuse them at the client API would have taken away the receipt that says *no such schedule*.

**Tests.** `TouchCostsTest` has the table, for every kind, and 25 kinds failed with the lists built. It also compares counts and keys with `ListedTouches`, which is the former code.

**Reruns, on a host that withheld half of its processor.** The members' script passed four times of four, and so did the Byzantine seat's. But the latter shows little: on that host the unmended release survived it twice too,
probably because the events went stale. So no network that the old release had halted was started with this one. The script of the 120,000 cancellations **still failed** in both of its runs, before and after the mend,
with waits of over 10 s. Its control was not run there, so we do not know how much of that was the host.

**What is left.** Counting reads the record of each account that an action names, and a record may have 40 kB. The co-ops' budgets bound how many such records there are.
