# 622. Lean events

**The problem.** Each of 300 nodes takes some 3,600 events a second, each with about 290 parents and a vouch for 110 events. A pass over the parents costs a few microseconds, and there were eight.

    ./commons test -Dtest=AdmissionBenchmark

It runs the real code, and reads the thread's processor time. The machine was crowded, so the figures are high. Each is the range of three passes in one run.

| For one event and its vouch | Bytes beside the payload | Decoding, µs | The event | The vouch |
|---|---|---|---|---|
| One-step rounds, with pledges | 444 | 9 to 11 | 39 to 43 | 7 to 8 |
| Slots as bitmaps on the wire; [allowances](620-one-allowance-against-hoards.md), which visited each parent three times more | 305 | 8 to 9 | 46 to 58 | 6 to 8 |
| Allowances read the graph's own bitmap of sources | 305 | 8 | 30 to 34 | 6 |

So the simulator's cost of a parent went from 0.18 to 0.14 µs.

An event now names its epoch only if the link's last event had another, which saves 33 bytes more. Letting the receiver supply its own epoch was not built: it does not know the next epoch's id, nor a rival history's, and would have blamed the sender for a bad signature.

**What is left.** By the profile, two fifths of the event's time is `Hashgraph.add`, and a third the fingerprint, which hashes 9 KB. Two events seldom have the same parents, so fingerprints are not reused.
Hashing them in groups of eight would let most be, and save some 6 µs, or 0.02 cores. It was not built, since it changes what is signed.
