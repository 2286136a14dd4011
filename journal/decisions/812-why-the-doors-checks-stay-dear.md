# 812: Why the door's checks stay dear

**The problem.** The median real node takes 1.86 cores against an aim of 1.5, and with AVX2 clients' signatures cost as much as in version 1 ([796](796-version-2-timed-against-version-1.md)). We guessed that batches were too small.
**That was wrong, nothing was gained, and the aim is still missed.**

The door's batches are small, but large ones would not help. One action in 200 of the workloads is forged, and one forgery spoils a batch. Real µs of the thread's time for each signature, medians of three on a crowded machine:

| In batches of | 1 | 8 | 32 | 128 |
|---|---|---|---|---|
| AVX2, all good | 45 | 56 | 26 | 21 |
| AVX2, one in 200 forged | 49 | 48 | 38 | 45 |
| AVX-512, all good | 38 | 22 | 20 | 12 |
| AVX-512, one in 200 forged | 50 | 32 | 15 | 16 |

`07330ba9` let actions gather for up to 8 ms at a door with over 1,500 a second. One real node of four took 4,000 a second, in two runs each:

| Cores at the door | Without | With |
|---|---|---|
| AVX2 | 0.23, 0.21 | 0.21, 0.21 |
| AVX-512 | 0.18, 0.20 | 0.14, 0.15 |

Their actions waited 4 ms longer, by arithmetic, and only two doors of 300 are that busy. **So it was removed.** Halving a spoiled batch would help with AVX2, but that belongs in the verifier.

## Where the rest goes

On 300 real nodes the links take 0.28 core at 8,000 actions a second and at 40,000, so their cost goes with events. Ten real nodes' stacks show no large part to remove:

| Of the links' thread | |
|---|---|
| Events' signatures, about nine at a time | 25% |
| Decoding and hashing | 21% |
| Sending: TLS, and the kernel | 7% and 11% |
| Receiving: likewise | 8% and 9% |

Larger batches of events would delay each of an order's four steps. Others' actions already come in batches of about 400, and nearly four fifths of that thread is in the equations.
The event log takes 0.05 core, the collector 0.05, and the compilers 0.05 once they have settled. What is left is to have fewer events a second, which costs latency.
