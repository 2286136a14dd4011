# Counting votes early

**The problem.** A round was decided only when a witness two rounds on arrived. But a node holds all that such a witness would count as soon as a supermajority of
endorsements has reached it, and then waits for somebody's turn to make an event, for its sync and for its trip.

| Option | |
|---|---|
| wait for a witness | as before |
| count as the node's own next witness would | unsound: that adds an endorsement which the node has not signed, and one forker gets a false decision. `deciding-early.txt` has the graph |
| **count the witnesses that a supermajority endorse in signed events** | chosen; step 7 in docs/ORDER.md |
| decide on the first votes alone, when nearly all agree | would save a whole step, but any f of them may fork, so it needs 299 votes of 300. One node more that is down undoes it. Not built |

100 simulated nodes. Each cell is without / with, in ms.

| | Seed | Mean of the ordering stage | p50 | p99 |
|---|---|---|---|---|
| `peak`, each node at its own pace | 1 | 515 / 499 | 716 / 688 | 939 / 1,021 |
| | 2 | 513 / 481 | 709 / 682 | 934 / 929 |
| | 3 | 509 / 495 | 706 / 691 | 896 / 1,002 |
| the same with a peak of 40 s | 12 | 526 / 487 | 725 / 684 | 1,049 / 913 |
| | 13 | 518 / 487 | 717 / 684 | 975 / 930 |
| `third-down` | 1 | 889 / 888 | 1,348 / 1,341 | 3,561 / 3,555 |
| a tenth of `peak`, on a common beat of 107 ms | 1 | 480 / 436 | 732 / 627 | 896 / 788 |
| | 2 | 481 / 430 | 729 / 625 | 896 / 791 |
| | 3 | 481 / 433 | 731 / 626 | 897 / 787 |

The first six rows are `./commons sim --scenario peak --nodes 100 --peak-seconds 10 --first-seed S`, with `decidesEarly` off and on in `Rules.standard`. All are from before the replica's mechanisms were merged. The last three add `--peak-seconds 20 --rate-factor 0.1 --set eventMillis=107`,
and a throwaway edit that made events due at multiples of that time on the wall clock.

**What that shows.** At each node's own pace it gains 15 to 41 ms at the median, since some near node is always about to make a witness. In the short runs p99 was worse in two seeds of three. Such a run has only some 70
rounds, so p99 turns on whether one election is late in the peak. In the longer ones it was better, with 19 elections late of about 500 either way. With a third down nodes already make their witnesses at once, and it gains nothing. On a beat nobody makes a witness
before the next stroke, and it gains 48 ms. The other 57 ms of those rows are an accident of the setting: at that pace shares wait for the next event, and now catch an earlier one.

**Kept,** for about 90 lines. It changes no verdict, so random graphs mix nodes that use it with nodes that do not, and each checks the other.

**Tried beside it, and no use.** A witness took as parents only creators whose witness it had already endorsed, so that a straggler would get all noes and not a split vote. On the same beat, one seed, late
elections went from 7% to 5% in `slow-third` with no gain in the wait, and from 3% to 17% in `lossy`. It was a throwaway edit too.
