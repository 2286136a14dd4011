# known-5: random seeds fail P6 now and then. Open

Known from [journal 480](480-seeds-that-aim-at-the-pacing.md), and from a review, which found three in 12,000: 70102998, 70105404 and 70110883, all of `Edition.PACED`. All three still failed, in the same way, after the fix of
[order-2](order-2-a-hoard-beyond-a-sponsors-means.md).

| Seeds | What fails | The review's reading |
|---|---|---|
| 70102998, 70105404 | "the operators had not got their motions through" | The network runs throughout. Five and seven motions of 20 to 30 s each, among withholders, do not fit into the 120 s that the simulator waits |
| 70110883 | a node never gets its last page of older posts | Peers send at the 200 Mbit/s that they were told into links of 48, and the drawn queue of 1.3 MB overflows. A real node's is 8 MB at least |

`FailedSeedsTest.seed70105404ManyMotionsAmongWithholders` is expected to fail. A seed's run shifts with the code, so it may come to pass without a fix.

**No fix was tried.** If that reading is right the test is wrong in the first two, and needs a replacement that is as strict: for instance, 120 s for all but the motions, and a limit for each step of a motion. In the third, a sender could slow down after an overflow.

Seed 11024508, which journal 480 could not explain, was explained by the same review: a queued request counted no tries, so nobody but a liar was asked. `cd2571f7` mended that.
