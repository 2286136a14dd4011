# order-15: at the peak, one liar's well signed junk makes the median wait nine times as long. Open

Found by a tester. It is what is left of [order-3](order-3-costly-items.md).

**How it shows.** One liar of four fills three events a round with one good payment, repeated. In the simulator, at 40,000 actions a second and under one seed, the median wait is 7.3 s, and 0.8 s if those events are empty.
On real nodes that were nearly idle it was 0.7 to 1.4 s, for 0.13. No answer was wrong.

**The likely cause.** A creator's limit of unchecked items grows with the honest backlog, and so with the delay that the junk causes. Items that prove good are not rationed at all.

**No fix was tried.** A creator's checks could come last, and earn nothing, while many of its items take no position.

**Test.** `JunkAtThePeakTest`, expected to fail.
