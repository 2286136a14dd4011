# 790: Sixteen nodes and the worst third

Every run of [the check from outside](../../lab/README.md#the-check-from-outside) by a model that wrote none of 700 to 782. [692](692-the-runs-from-outside-on-the-new-core.md) has the earlier ones.
The processes were real, on shared cores of a machine with 32, at a load average of 110 to 430. So none says anything of speed. No run has the later work on pushes, pulls and snapshots.
The recorded runs had `--rate 15`, the trial `posts`, `history = 0 MB` and no archive.

| Commit | Run | Result |
|---|---|---|
| 34531005 | `--nodes 16 --seed 110629 --seconds 20 --trial worst-third,posts --set 'event-millis = 250'` | **P6 broken:** 120 s after five new disks and a loss of power everywhere, two nodes still lacked 5 and 7 of 35 periods. That ended the run. The other 34 rows were kept |
| ee13477f | The same, with the new liar | all 35 kept: 7,887 actions, 19 faults. The longest recovery took 24 s |
| ee13477f | The same with `--seed 1006731429` | all 35 kept: 12,696 actions, 19 faults. The longest recovery took 55 s |
| Between those | `--nodes 9 --seed 228853 --seconds 15 --trial quick-changes,posts --set 'event-millis = 150'` | all 35 kept, from five seats to nine and back, with one liar |
| 34531005 | `RATE=100 lab/move VERSION-1 running` | **failed by its pause, of 81 s** where 30 are allowed. 22,851 receipts of version 1 and 11,988 of version 2 were kept |
| ee13477f | The same | **failed by its pause, of 47 s.** 20,336 and 12,983 receipts were kept, and all audits passed |
| ee13477f | `RATE=100 lab/move VERSION-1 killed` | passed, with 13,252 and 22,634 receipts |

`worst-third` asks for the past twice: while three nodes alter all that they serve and two lie wiped, and at the end, once five have lost their shards again. In between all 16 disks are replaced and one seat is removed and admitted.
A loss of power everywhere, a split and the killing of half each fall in a repair. Each time it asks for every block and page of posts, but only for 150 receipts and 30 whole statements.

## The forger never forged a shard

In the first run the three forgers lost their seats two seconds after they began, though no client sent them anything. So a forger is little test of reading past a liar, in `no-archive` either.
`FalseAnswers` alters every slice and leaves no proof. Each liar altered 108 to 133 slices of history, and the trial now fails if one altered none, or if a node had not pruned.

## Why the repair was late

It went on steadily, at a period every two seconds, while blocks were being made. Other work had a higher priority on the machine then, and memory was nearly spent.
The thread `history` rebuilds shards and checks every old certificate, and it gives way to others. In the second run it waited for a core 78 times as long as it ran, and the replica's thread 13 times.
That run was made once the higher priority was gone, and its mishaps came in another order, since they were drawn from the load's dice. So it does not show the failure mended: nothing was changed.

**To try:** `CodingPace` already bounds that thread, so it need not give way as well. That is one word in `HistoryKeeper`, and should be measured at the peak.

## Why the pause was long

The stage of the start that carries the folder over took 35 of a node's 41 s, and 38 of 46. `WaitForTheMove` loads version 1's state and replays the blocks since its checkpoint **twice**: once to see whether that version has ended, and once to keep the result.
Keeping the first copy would save one. It was not built, and the 30 s have not been shown on this code.

## A second reading of changed tests

By reading only.

| Change | As strict? |
|---|---|
| The slow lane's test and `pages-never-slowed` are gone | Yes. So is the lane. `ThinLinksTest` and two failed seeds still demand that a page crosses a link whose queue is shorter |
| `aRemovalWaits...` expects eight seats, not seven | Stricter: the guard stops a removal sooner |
| `OldPostsTest` fetches once more | Yes. Texts come in parts, and it now bounds their bytes |
| `TestNetwork` enacts a refused admission again | Yes. It has the same 500 tries, and still demands that it is done |
| The disasters put shards back into a deleted folder | Yes. They were meant to be put back before |
| The disasters skip known pairings | Yes. A sum counts only if it was verified or made of real shares, and only for exactly those signers and that block |
| The simulator counts periods in the newest ledger, and demands rest in every one | Stricter. The deadline and the audit are the same |

## Where the promises stand

By the numbers of [PROMISE-LIST.md](../../lab/PROMISES.md), which gains 88 to 102. "Kept" says only that no run broke it.

- **Late, on a starved machine:** 27 in one run of four, and 73's pause in both. Nothing was lost or answered wrongly.
- **Kept:** 1 to 9, 11 to 14, 17, 20 to 22, 28, 29, 34, 35, 45 to 47, 68, 70, 76, 77 and 101.
- **Kept in part:** 10, 15, 18, 19, 31 (forgers), 36 (empty disks), 37, 40 (the move), 41, 43, 48, 49, 56, 78, 83, 84, 86, and 89 to 96 as far as the load reaches within one month.
- **Not checked in these runs:** 16, 23 to 26, 30, 32, 33, 38, 39, 42, 44, 50 to 55, 57 to 67, 69, 71, 72, 74, 75, 79 to 82, 85, 87, 88, 97 to 100 and 102. No node forked, withheld, was paused or had an old disk in a recorded run.

## Again, at `8cfaf841`

On a calmer machine, with history's thread no longer giving way, and all three side by side on 32 cores.

| Run | Verdict |
|---|---|
| `worst-third` on 16 nodes, fresh seed 299861741: 5,734 actions and 19 faults | All 35 rows kept |
| The move of a running network | Nothing lost, and a pause of 9.7 s. Another, at the usual rate beside other work, paused for 16.6 |
| The move of a killed one | Nothing lost |

So the pauses of 81 and 47 s went with a starved machine. Nothing was done to shorten them.
