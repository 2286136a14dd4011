# Shares, the event log, and a warm start

All figures are real. Those of single operations are from a crowded AMD EPYC, where the library took 50 µs for a signature.

## Shares

Blocks came three times as often, and each cost the replica's thread the sum of 201 shares. Nearly all of that was square roots, so shares now travel uncompressed, for 48 bytes more. Least of 400 tries:

| | Before | After |
|---|---|---|
| Adding 201 shares | 2,818 µs | 188 |
| Adding their keys | 333 | the same |
| The pairing | 1,037 | the same. One Miller loop for both pairs takes 851, but then we compose the check and the library does not. Dropped |

## The event log

A parent was a varint, found by two look-ups: 14 µs an event among 300. The wire's bytes would not do instead: they hold no parent's hash, so a segment could not be read once the one before it was deleted.
Now a parent of the round before is a bit, and 300 of them take 38 bytes for 600. In the profile below the log's thread took 0.017 core. An earlier one, on another machine and with fewer events, had 0.033, so that is a hint and no comparison.

## A warm start

A node with a heap of 1 GB or more takes 24,000 made-up actions through a ledger in memory while it finds its peers (`Rehearsal`, 1.4 s). Nothing waits for it. The sockets and HTTP are not rehearsed.
The JDK's ahead-of-time cache had gained nothing ([181](181-compile-less.md)).

Four new nodes of three cores met 15,000 actions a second at once. The two networks ran side by side on one machine of 32 cores, three times. Both had the verifier's self-test.

| p50 / p99, s | Without | With |
|---|---|---|
| The first 2 s | 2.9 / 5.9, 1.5 / 3.3, 2.2 / 5.1 | 2.7 / 3.8, 0.7 / 1.3, 1.2 / 3.0 |
| The next 4 s | 5.2 / 7.7, 2.2 / 3.8, 4.2 / 6.1 | 3.2 / 5.9, 0.5 / 1.0, 2.3 / 4.4 |

So it takes two seconds off, and most of the tail is left.

## One node of 300: no figure yet

The aim was half of `b1de3a53`'s 2.97 cores, and that is **not shown**. The one figure at the full rate is 2.8 cores, at `812434af` with a flight recording on: signatures 0.45, replica 0.37, links 0.36, applier 0.30, intake 0.29.
Signatures and intake are about twice what their batches' costs predict, and we do not know why. Vouches may now come too late to spare a check: compare `items_checked` with `items_trusted`.

To save time, twelve runs were made two at once, on 16 cores each. All collapsed, `b1de3a53`'s too, and gave nothing. Ours gave about 9,000 receipts a second, and the old commit twice that or more.
The runner now signs 299 shares and 299 tickets twelve times a second, and a block's shares wait for the block before, which is the first suspect.

A profile on a crowded machine, in which the runner had collapsed too, at 16,000 a second offered, gives only the order of the costs:

| Thread | Cores | Of which |
|---|---|---|
| replica | 0.22 | pairings for low tickets 0.035, parents' and vouches' fingerprints 0.023, `Hashgraph.add` 0.020, shares 0.011 |
| links | 0.19 | system calls 0.058, events' signatures 0.047, TLS 0.028, decoding 0.017 |
| clients' sockets | 0.14 | reads' paths 0.059 |
| compiler | 0.12 | |
| intake | 0.11 | signatures 0.044 |
| applier | 0.10 | forgetting trusted events 0.012, which now go by the round |
| signatures | 0.09 | |

**Gathering at the door** for up to 3 ms (`ccf2afe7`) was to be judged by those twelve runs. It adds to the wait and has shown no gain, so it was taken out again. Sending and receiving were left alone: a third of the links' cost is the kernel's.
