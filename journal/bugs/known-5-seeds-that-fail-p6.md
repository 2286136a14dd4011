# known-5: random seeds failed P6 now and then

Known from [journal 480](../decisions/480-seeds-that-aim-at-the-pacing.md), and from a review, which found three in 12,000: 70102998, 70105404 and 70110883, all of `Edition.PACED`.

**70102998 and 70105404: the check was wrong.** "The operators had not got their motions through." Blocks came throughout, about one a second, and every member's action had its receipt. But five and seven motions, which go one after another
and took 20 to 30 s each among withholders, had the same 120 s as one.
Now the first motion after the healing has those 120 s, and each later one 60 s. If they are through within the 120 s, all is as before. If not, only the nodes that they name get more time: 60 s after their own.
(The first version gave that to all nodes, and a tester showed that it let one stay out for 140 s.) So a plan's length no longer counts against it, and a stall of 70 s, which could pass before, fails.
`FailedSeedsTest.seed70105404ManyMotionsAmongWithholders` failed before and passes; `PatienceTest` shows the stall.

**70110883: the system was.** A node never got its last page of older posts. Peers sent it at the 200 Mbit/s that they were told into links of 48, the queue of 1.3 MB overflowed, the link closed, and the next try went the same way.
The seed had since come to pass by drift, but its plan failed under 18 of 30 other seeds. A real queue has 8 MB, so it would take several pages at once, and that was not tried.
Now a peer whose link breaks within 5 s of a page gets its pages at a tenth of the rate for 10 s, in a lane of their own. All 30 pass. `ThinLinksTest.aPageThatBreaksTheLinkIsSentSlowlyNextTime` fails with the mutant `pages-never-slowed`.
It costs a node that restarts while it fetches pages those 10 s. Slowing all pages would have let a liar do that by calling again.

**Fresh seeds.** `./commons sim --first-seed N --seeds COUNT`. The code changed between the runs, and the 20,000 that were meant did not fit on a busy machine. Each run was stopped, and only whole thousands are counted.

| Code | From | Seeds | Failed |
|---|---|---|---|
| with order-9 and the delay of order-3 mended | 81,000,000 | 2,000 | none |
| and the slow pages | 81,002,000 | 1,000 | 81002608 |
| and the forger mended | 82,000,000 | 4,000 | 82003704, 82003972 |
| 0a42ff1d | 83,000,000 | 4,000 | none |
| with order-14 mended | 84,000,000 | 2,000 | none |

In 81002608 the simulated forger itself threw, on the empty items of its own hoard; it now passes over them. 82003704 is [order-12](order-12-a-hoard-behind-a-thin-uplink.md).
In 82003972 two liars got their costly items ordered, and rounds were decided but no block was made, on ledgers that were drawn at least 70 times too slow. It passes, as does its plan under ten other seeds, since a second liar must sponsor them ([order-3](order-3-costly-items.md)).

Seed 11024508, which journal 480 could not explain, was explained by the same review: a queued request counted no tries, so nobody but a liar was asked. `cd2571f7` mended that.
