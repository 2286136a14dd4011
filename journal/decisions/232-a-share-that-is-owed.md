# 232. A share that is owed

**How it showed.** The script of 231 was turned on one node: of 13, at depth 8, four liars sent it no events and no shares, claimed every
block, and answered its requests with 3 MB of junk slices. It rejoined and signed, but again and again fell 20 to 30 blocks behind, for
the whole 43 s. The guess was that it had stopped pulling. That was wrong: pulling more changed little.

**The cause.** A node signs a block only once its log is synced. If a certificate came first, the block left `Chain` and was never
signed: 63 shares in about 335 blocks, in the one run that was traced. That is harmless while all send their shares. But a node that gets
none from the liars needs every honest one. It waited a second, and then asked for the certificate, often of a liar.

| Option | |
|---|---|
| Certify only after signing | Not built. Every receipt would wait for its node's disk. |
| Sign at once when there is a certificate | Not built. It seems safe, but P1's rule, and the simulator's check of it, would get an exception. |
| **Remember the block, and sign it when the sync is in** | No receipt waits, and a node sends one share a block at most, as before. |

| | Before | After |
|---|---|---|
| `WithheldSharesTest`: certificates that had to be fetched in 15 s | 36 | 0 |
| The script, from second 11: most blocks behind, seeds 1 and 2 | 30, 25 | 3, 2 |

It was not measured among 300 nodes. A node that *fetched* a block still does not sign it, so one that is catching up counts
among the faulty for those blocks.
