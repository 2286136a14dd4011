# Why liars were slow

`./commons sim --scenario liars --nodes 100 --peak-seconds 10` had a p99 of 9.2 s, at healthy entry nodes too. Printing
every counter each half second, and for a stuck event the path of orphans down to the missing one, showed four causes.
Every figure here is simulated, from one seed, with the peak cut from 120 s to between 10 and 20 s. That crowds the four
onsets together, so it is harsher than the workload.

| Cause | Seen as | Mended by |
|---|---|---|
| Nearly every event descends from a withholder's, which two thirds must pull | 33 withholders of 100: one round a second | `Relays`: about three a second |
| At a seam, late nodes drop the new epoch's first events, and wait a second for the old one's certificate | 4 of 67 honest nodes rounds behind for seconds, with none to spare | `EarlySketches`, `Peers.haveMovedOn` |
| A bomb's front names a forker's branch that a third got free, and one of those names the front | a stall of 3 s, while the rest pull the branch an event at a time | `Forkers` leaves such an event unnamed at once |
| Each forker that is caught has every waiting event pulled whole, which is 10 KB among 300 | 1,600 whole pulls a second at each node, nearly all duplicates; one round in 3 s | `Intake` does so only once more than a third's sketches have failed to match; `Repair` waits longer to ask again |

| Run | Code | p50 / p99 ms | At healthy entry nodes |
|---|---|---|---|
| `liars`, 100 nodes, 10 s | before | 3,833 / 9,167 | 3,569 / 9,215 |
| the same | `187061c`: the first two | 1,391 / 4,511 | 1,217 / 4,435 |
| `liars`, 100 nodes, 20 s | the first three | 988 / 3,437 | 925 / 2,713 |
| `liars`, 300 nodes, 12 s | `0825305`: all four | 2,089 / 5,451 | p99 5,155 |

`peak` at 100 nodes for 6 s has a median of 680 to 691 ms before and after. Its p99 went from 966 to 1,155 ms on seed 1,
and from 1,153 to 981 ms on seeds 2 and 3, each with some but not all of these changes.

## What failed, and what is left

- The fourth cause does not show at 100 nodes, where whole events are small. A smaller run is no test of this.
- Waiting longer before *every* repeated pull by hash made the onset of forks slower, since a withholder is often the only
  known holder. Only the pull of a whole copy waits now, and others are asked after the one holder has failed.
- **The target of 5 s at 300 nodes is missed,** by 0.45 s in one short run. The onset of forks stops the rounds for about 1.5 s, and under
  the bomb most elections take an extra round.
- A liar that names a front, and no forker, is still named. The branch behind it stalled 300 nodes for 2 s. Answering a pull
  with the seven events before it on the branch gave 303,248 receipts by second 18 in place of 242,362, in one run
  (`--nodes 300 --peak-seconds 12`) that was stopped there. It is in the code (`Want.Kind.BRANCH`), on that evidence alone.
- `hoard` at 61 nodes makes about one round a second, and was not run to its end. Leaving a creator unnamed for 3 s
  when it stops withholding did not help, and was dropped.
