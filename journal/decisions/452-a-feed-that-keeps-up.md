# A feed that keeps up

**The problem.** The feed gave 1,158 entries a second, and the largest treasury pays 2,700 at the peak. From the code: each entry was a whole receipt in JSON, 3 KB; a follower whose socket was full rested
until the next review, 250 ms later; and each filtered follower went through every position. The three were mended together, and not measured apart.

| | |
|---|---|
| The certificate once for each block, and one proof for all of a block's entries | The fewest bytes, but an entry is no longer an event by itself, and needs a new kind of proof in every client. |
| **The certificate once, and each path without the end that it shares with the one before** | Nearly as short. A client puts an ordinary receipt together again in one line. |

A follower now goes on as soon as its last events have left, and a block is sorted by account and space once, for all followers.

`StatementBenchmark`, at 40,000 actions a second: a treasury's feed began ten seconds behind, gave 4,250 entries a second, and ended at most two blocks behind. The unfiltered one gave 32,100 of 540 bytes, bound by
the clients' 70% of 200 Mbit/s. To follow everything at the peak, fetch blocks, which are a quarter of that.
