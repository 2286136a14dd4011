# 821. Tickets that arrive in time

**The problem.** A real round took 112 ms, though a node had its sources after about 85. The rest is there so that the lowest ticket reaches nearly everybody ([722](722-a-round-as-long-as-its-jitter.md)). Still 7% of the elections were late, in bursts.
Only that one event needs the time, and its creator knows beforehand that its ticket is low.

| Option | |
|---|---|
| **Keep back** the ticket of an event that is too late to reach nearly all | Tried in 611 and 722 without gain. It now goes by the node's own distances and the measured time to spare |
| **Early:** a low ticket leaves before the beat, if it has far to go | It then has fewer sources, so more events miss their first judge |
| **Light:** its node forwards its actions, so that the event is quick to upload | Built in `6b58d913`, and removed |

**A model** of 300 seats with the real rule, pauses, uploads and a queue at each receiver, over 900 rounds. The wait is from an action's arrival until it is ordered, p50 / p99 in ms.

| Round | Policy | Late elections | Miss their judge | Wait |
|---|---|---|---|---|
| 112 | none | 1.9% | 7% | 486 / 638 |
| 112 | keep back | 1.1% | 6% | 485 / 634 |
| 103 | none | 11.4% | 11% | 464 / 648 |
| 103 | keep back | 2.6% | 10% | 456 / 600 |
| 103 | and early | 3.0% | 13% | 459 / 606 |
| 96 | keep back, early | 4.4% | 22% | 439 / 592 |
| 96 | and light | 1.6% | 22% | 436 / 575 |

With slower receivers, at 96 ms: none 551 / 1,033; keep back 501 / 668; and early 496 / 670; and light 475 / 658.

**The simulator:** `peak` for 12 s, 100 nodes on busy hosts, the library, one seed, all with [820](820-applying-before-the-decision.md). That is 130 rounds, so a few percent of late elections are noise.

| Round | Policy | Late | p50 / p99 |
|---|---|---|---|
| 96 | none | 13% | 578 / 946 |
| 96 | all three | 4% | 565 / 930 |
| 86 | none | 38% | 598 / 971 |
| 85 | keep back | 21% | 569 / 950 |
| 85 | and early | 15% | 565 / 950 |
| 86 | and light | 16% | 578 / 1,036, and over three times the declined batches |

So on busy hosts a shorter round gains nothing. On quiet ones 76 ms had 453 / 631 with 7% late, and 86 had 477 / 631 with none, for 3.5% fewer cores.
The round therefore still follows the late elections, but settles at one in thirteen instead of one in thirty, and may go down to 1.15 times a supermajority's time.

**It is still no leader.** Nobody waits, and nobody else knows a ticket beforehand. An early packet could tell an enemy the likely winner, and a draw needs every honest ticket. So neither policy applies while an election is near its draw.
The price is that slow honest nodes judge less often, and liars a little more.

**A test was replaced.** `HoardsTest.theOnlyHolderOfAHoardRefersItsPeersToEachOther` lost its path again ([720](720-a-simulator-that-waits-for-cores.md)). Under its seed the victim no longer built on the hoard, which went stale, so nobody needed it.
Under seeds 2 to 8 it did, with 96 to 198 referrals. The test now runs seeds 1 to 3, and asks for referrals in every run whose hoard was built on, and for at least one such run.

**It was suspected** of the 8.8 s that `hoard-for-each` took in [830](830-what-real-liars-cost.md). At `fab2edf1`, with 300 nodes, no payload, 2% of the rate and a peak of 8 s, one seed had a p99 of 5,014 with both policies and 4,882 without.
A node took 12,600 forks and 7,300. So that run was not reproduced.
