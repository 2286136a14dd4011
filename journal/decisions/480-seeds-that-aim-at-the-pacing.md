# 480. Seeds that aim at the pacing, and P8 from outside

Somebody who wrote none of the nodes' code attacked each change to ordering, signing and recovery as it came.

## The seeds

**The problem.** The random seeds had clocks that were off by a fixed amount, which the beat allows for, and one liar that timed its witnesses. Nothing aimed at
the early count, the tickets or the slowdown. `RandomPacing` now does ([SIMULATOR.md](../../lab/README.md#the-simulator)).

One more draw changes all of a seed's plan, so seeds that had failed would have tested nothing. Drawing the new faults only for high seeds would have kept them out of CI.
So a plan has an edition, and a failed seed keeps its own.

`./commons sim --first-seed N --seeds COUNT`, the second count with `--client library`. No seed was used twice.

| Commit | From | Seeds | Failed |
|---|---|---|---|
| 8768686 | 11,000,000 | 3,200 | none |
| b9a98dc | 11,004,000 | 6,000 | none |
| 521f14c | 11,010,000 | 8,000 + 4,000 | 4 + 6. The end of the first batch was not read |
| 8f05f4f | 11,022,000 | 6,000 + 3,000 | 3 + 4 |
| 9e19844 | 11,031,000 | 6,000 | 2 |
| 7f33043 | 11,037,000 | 6,000 + 3,000 | none |
| 13d4494 | 11,046,000 | 5,000 + 2,000 | none |
| 7c7ea9e | 11,053,000 | 5,000 + 2,000 | none |
| 6778875 | 11,060,000 | 5,000 + 2,000 | none |
| 29ceb72 | 11,067,000 | 10,000 + 5,000 | 0 + 1 |
| aae12a3 | 11,082,000 | 3,000 | 1 |

All 21 failures were of P6, and none was a wrong answer.

| Seeds | What happened | Now |
|---|---|---|
| 11010091 and 15 more | The texts of the last block that a node had replayed were asked for only with the next block | mended in 7f33043 |
| 11010787 | A liar showed its events to one node alone. The others shunned that node, whose members then never got a receipt | mended ([403](403-hashes-alone-and-three-heuristics-less.md)) |
| 11078872 | A hoarder decided rounds with two nodes and signed no block. The third, which was needed, could take its chain only ever more slowly | mended in 7d19a32 |
| 11010322 | A node never got its older posts, probably since a page was longer than its link's queue | passes since pages go in slices |
| 11024508 | Three of eleven flooded orphans for ever, at a depth of 2, and a new epoch stuck in its sixth round | **not explained.** It passes on later code, but a seed's run shifts with the code |
| 11082884 | A liar gave one node forks with parents that do not exist. That node fetched every block, and never made an event again | mended: it alone knew of the fork, and showed the proof only for events of uncertified rounds, of which it admitted none |

The first mend of 11082884 answered every old event with a proof, and `fork-bomb` without suspension then sent 45.7 Mbit/s, over its limit of 45. With one proof to a seat for each certified round it sends 35.9, against 36.8 before either.

A wrong guess: that witnesses sent ahead of their rounds would pull the beat. At 31 nodes they gain no more than silence does. Two liars that merely hold their messages for 120 ms
did better: two rounds in three were decided late, and the median wait rose from 524 to 680 ms (one run at a light load, at 9e19844).

## By reading

None of these was run as an attack. Each was mended by its author.

| Change | Found |
|---|---|
| The last signed slot | A copy of new keys said "nothing signed yet", so after a lost disk an empty folder passed for a new node's. An honest node could halt across a change of epoch |
| Rescue | One liar could block it with a certificate whose block it withheld, or split the signatures for good |
| Guardians | One of three could block a recovery for ever. An operator could freeze the guardians so that they could not object |
| Archives | One that lied could make every node hold 4 GB. A peer could have a page of posts hashed again and again for nothing |
| Relaying, voting first | A liar could have an honest node pass on any old answer, an erased text included, and could turn voting first off with junk |

One test had become weaker (`BlockSyncTest`'s liar lied only once), and two planted bugs were no longer caught. All three are mended.

## P8 from outside

`lab/outside` runs a real archive and lets the nodes prune. It works every account's lines out from the final order, by PROTOCOL.md alone, and they matched at the first try.
The second implementation of keys and mandates is by the author of the first, so a smaller check that shares nothing with it stands beside it.

The planted breaches found a hole in the check itself: the archive's attestations go on after the load, so the last reads lay beyond the final order and were not judged. The last receipt is now taken after them.

The longest run, on the last code, failed ([600](600-the-runs-from-outside-on-version-1.md)). The transfer was in block 6654. Node 5 gave its receipt, and 23 s later said that it had skipped it, though its last snapshot was
of block 5664: `Ledger.mayHaveSkipped` cannot tell pruned from skipped. The recorder could have asked by number instead, but the libraries do not, so it stays as it is. Now the node looks the number up itself,
on the threads that may wait for an archive (`Reads.byNumber`). Asking by number in the libraries was the other way; it would have left every other client with the fault.
A reviewer saw that a hanging archive would then hold up a line of resubmissions until their connection was dropped, so one that has waited as long as a read may is told to ask another.

## Two cores

`taskset -c 14-15 ./commons test` passed at b262b77 in 12 minutes 12 s, on a machine whose other cores were half busy. The aim is 10, and tests have been added since.
