# 302. A quick start on a phone, and what open pages cost

**The problem.** At 300 nodes every load of the page unpacked 300 keys ([070](070-a-second-client-from-the-page-alone.md)), and an open page read every 1.5 s for ever.

**Measured** with `npx playwright test start.bench --project benchmark` in `web/`: Chromium asked to slow down four times, real keys and certificates from a stand-in on loopback, a link that is not slowed,
an account with no stored payments. The machine was very busy. The benchmark therefore also measures the slowdown that it really got, which was 3 to 7. Medians of five, and the range, in ms:

| | First visit ever | Second visit | After 50 changes: first | second |
|---|---|---|---|---|
| before (4553d31, on two cores, until the text is there) | 2,855 (2,822 to 3,312) | 3,333 (2,614 to 3,766) | 8,109 | 8,241 |
| rosters and coordinates kept (on two cores, the same) | 1,447 (1,216 to 1,979) | 1,500 (1,311 to 1,904) | 6,520 | 1,612 |
| now (c3541c9, on shared cores, until it is painted) | **913** (855 to 1,339) | **842** (578 to 910) | 5,827 (4,966 to 6,139) | 807 (740 to 904) |

Held to two cores, the last row's first two figures were 1,211 and 1,080. So the second visit meets its 1 s narrowly, and no real phone was tried.

1. A key is unpacked when it first signs, and without the subgroup check, which the network made when it seated the key. A kept coordinate is used only if its square is right for the roster's own
   bytes, and its sign is taken from those bytes. So the store can slow a check, and cannot change a key.
2. The chain of rosters is kept too, and its signatures are not checked again: whoever can write that store can also change the network id beside it.
3. I expected that to be all, and the second visit was then no quicker than the first. A profile showed three tables of multiples that @noble builds on first use, and the first call of `Intl`. The page now does without them.

**Left.** After 50 changes a first visit fetches 2.8 MB and checks 50 certificates. Sending only what changed in a roster would remove most of the bytes, and one aggregate check perhaps half of the time. ([432](432-a-first-visit-after-many-rosters.md))

**Open pages.** A page now waits half as long as it has been left alone. In two minutes it made 10 reads, against 78, and none needs a preflight. Opening it no longer has the node search its
blocks for a statement, unless the account has changed. A read on a kept connection without TLS cost a real node 35 µs (60,000 of them, by its processor time), and is about 1.3 KB with 2 million accounts.
By arithmetic, for 100,000 pages at **one** node:

| Last touched | Reads a second | Cores |
|---|---|---|
| before, whenever | 67,000 | 2.3 |
| a minute ago | 3,300 | 0.1 |
| ten minutes ago | 330 | 0.2, at 0.6 ms for a new TLS connection each |
| an hour ago, or hidden | 55, or none | 0.03 |

A node does not hold 100,000 connections, so at a minute many of those reads would need a handshake too, up to 2 cores. Pushing changes instead would need exactly those connections, and was not built.
