# history-16: a seat that held no shards blocked the removal of another

Found by seed 608. Of six seats, a liar said no hold. Four shards rebuilt a period there, and five seats held one. Without one of them, and one that might lie, three would be left. So the guard of [656](656-one-removal-too-many.md) refused, rightly, and for ever.

**The mend** is to code with so few data shards that a bare supermajority outlasts a removal.

| Seats | 4 | 5 | 6 | 7 | 8 | 9 | 16 | 300 |
|---|---|---|---|---|---|---|---|---|
| Data shards before | 2 | 3 | 4 | 3 | 4 | 5 | 6 | 96 |
| Now | 2 | 2 | 3 | 3 | 3 | 4 | 6 | 96 |

Five seats pay half as much disk again. Three special cases went, since any edition for the present roster is now sound: the guess that all seats would come to hold it, the exception for four seats,
and that for the last 64 blocks, which 656 had left as a hole. Without the last, sixteen seats that code nothing again may shrink to eight, where it was seven.

**Admissions had the same fault.** Four seats could grow to ten before any period was coded again. Ten allow three faults, and four shards outlast two. An admission now waits as a removal does.
A period that is doubted, and of which an edition has failed, holds up neither: it is lost already, and would fix the roster for ever.

**Tests.** `SealedHistoryTest.liarsThatHoldNothingBlockNoRemoval` and `anAdmissionWaits...` were seen to fail. The simulated operators no longer give a removal up, and seed 608 passes.
