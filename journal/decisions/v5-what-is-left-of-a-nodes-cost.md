# What is left of a node's cost

**The aims** were 2.0 cores for one node of 300 with the busiest co-op, and a p99 of 3.5 s for four nodes in `overload.json`. **Both are missed,** and neither moved by more than a few percent. All figures are real.

## Where the time goes

| Cores | One of 300 with its clients, with Shenandoah | Without clients, with G1, median of three | Each of four at 120,000 a second, carrying 71,000 |
|---|---|---|---|
| Others' signatures | 0.45 | 0.48 | 0.68 |
| The intake, with its signatures | 0.20 | | 0.67 |
| I/O, readers and desk | 0.26 | | 0.71 |
| Applier, trees and disk | 0.61 | 0.43 | 0.88 |
| Replica, pairings and links | 0.64 | 0.47 | 0.37 |
| Compilers | 0.12 | 0.07 | 0.20 |
| Collector | 0.11 | 0.02 | 0.11 |
| All | 2.48 | 1.54 | 3.68 |

The first column is from `334dfbe71`, before the replica's and the links' threads were made cheaper. Signatures took 12 µs an action on that machine and 6 among 300 rented ones. That was not explained: its vectors may be narrower.

In the overload that run had a p99 of 8.7 s, and one on a host that stole time 12.6. Nothing idles, and retries are 1% of the actions. Goodput is lower than while the backlog drains because
all 120,000 reads a second are answered, as [before](v4-rounds-in-an-overload.md). The aim still needs a third less processor time for everything.

The ledger's profile is flat. SHA-256 is an eighth of it, at the instructions' speed, and waiting for cells a twentieth. Nothing else has over 3%.

## What was kept

| Change | Gain by itself, in pairs side by side |
|---|---|
| A table with 128 changes or more is hashed beside the writer. It took 1,024, which spaces and co-ops seldom reach | A replay's writer takes 6.35, 6.20 and 6.70 µs an action for 6.84, 6.33 and 7.11, so it is 1 to 7% faster. The pool takes 0.25 µs more, so no core is saved. Both ran with Shenandoah, and the newer had that hour's other commits |
| A read of an account looks at its flags, and decodes nothing. A post's proof copies 16 posts of its page, not 256 | `ApiBenchmark 3000 10 2`, once: 2.2 kB less garbage, of 13.9, for an action and a read. Its 97 µs for 99 are within the noise |

## What lost

**Letting the client API gather for longer** (`b3965050c`). Among 300 real nodes it costs 0.16 core at 140 actions a second and 0.24 at 1,900, so it pays for its turns and not for its requests. A period of 9 ms, for 2 or 5, saved 16% of it at 250 a second,
20% at 1,000 and 4% at 3,000, once each. That is 2% of a usual node. By calculation it adds 12 ms to a receipt, or 1.5%, and more to a phone's handshake. It was removed.

**Options of the JVM,** each in one pair of replays. Two runs of the same differed by 1%, and none of these gained more than 2.5% on the writer: deeper inlining, inlining the accounts' getters, other prefetching of allocations, trusting final fields,
wider profiles of types, no safepoints in loops, and no unloading of classes. Ordinary object headers lose 3%. [The collector](v5-the-collector-stays-again.md) has its own entry.

**Not built.** With one forgery in 200, the intake checks by lanes at twice the price of one equation. Finding a single forgery by a second sum would save about 0.1 core of four in the overload, by calculation, for a new piece of cryptography.
