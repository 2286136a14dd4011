# Trying long rounds, and nodes that return

Somebody who wrote none of them tried [events that fit long rounds](v4-long-rounds.md), [the needed node's way back](v4-a-needed-node-comes-back.md), [outlines](v4-coming-back.md),
[the note of a rollback](../bugs/bug-returns-2-a-declared-rollback-forgotten.md) and the threads' priorities. No run lost data or gave a wrong answer. All that was found was found by reading:
[a liar could hold a needed node out of the graph](../bugs/bug-v4-a-made-up-chain-held-a-needed-node.md), and [the note had four gaps](../bugs/bug-v4-gaps-in-a-declared-rollback.md).

## Real processes

`--trial returns` is new. Seven nodes and the recorder shared four cores of a crowded machine, so the times are no measure of speed. The processes lacked the right to raise priorities.

| | Seed 9101, 400 moves a second | Seed 9102, 300 moves a second, 12 epochs, with the first three gaps and the stall mended |
|---|---|---|
| A node is paused for 10 s, and two others are killed as it resumes | A receipt after 4.6 s | 8.6 s |
| It loses power three times as it returns, and then is needed | 8.1 s after its last start | 22.1 s |
| It loses power, and is paused, while it fills an empty disk | It serves again | The same |
| `--restored` in a stall, and then the data folder again | It signs nothing in 40 s | The same |
| Outlines | Filled at every step, none unfilled | The same |
| The checker | 79,595 actions, all 25 checks kept | 83,623, all kept |

The first run's logs had no warning but that of a network without a hardware address. In the second, only the humble pools' threads had another niceness than the process.
With a folder of keys that takes no new file, `--restored` ends with "permission denied", and the next start still lets the others move ahead.

**Among version 3** (seed 9104): one node of this release among six of `876a4b42` went through the first two rows, and the bare supermajority gave receipts after 2.1 and 9.4 s. The network was then upgraded, and all 26 checks were kept over 88,402 actions.
A first try mixed it with `632a5206` by mistake, whose network had an earlier, unreleased form of version 4. The node halted at a block that it ordered otherwise, as it should.

## Simulated

Seeds 91000001 to 91000150 passed before the fixes, 42 of them with forks and 11 with outlines. Disasters 92000001 to 92000040 passed with three of the gaps mended, with 77 rescues and 37 machines put back. So did 92000101 to 92000112 with all four.

**The larger room** matters only above 160 seats. So a copy had the limits cut to those of 300: 31 nodes, a quarter of the peak for 10 s, 200 ms of delay, one seed. That is an overload, so that events are full.

| p50 / p99, ms | With the room | Without |
|---|---|---|
| A third are paused, and come back halfway | 4,325 / 8,847, and 202 polls | 4,489 / 8,978, and 180 polls |
| A third withhold | 6,324 / 11,534 | The same, to the last digit |
| A third hoard | Not finished in the time allowed | The same |

## Read, and found sound

- **False names.** A liar's whole event can be the first to name a slot below the floor, and is never corrected. But a fingerprint covers every hash, and the encoding knows one slot for each creator and round.
  So an honest event is then pulled in full, as it was before. `NeededNodeTest` now has that liar.
- **Signing nothing below the certified round** cannot stall a bare supermajority. A certified round has a supermajority's events above it on disk, so none below is lacking. If a loss of power has taken the certificates, `VoteFirst` restarts the node after 5 s.
- **Full events in a row** may not fit a peer's allowance if liars fall silent, come back without naming them, and fall silent again. A poll then confirms them, after 200 ms and its round trips. The liars need three bare rounds for each such delay. No such liar was run.
- **`DialerTest`'s case of small packets** keeps both of its last assertions, and has a fourth peer. One stalled handshake no longer brings small packets, which is the change itself, and a new case pins that. It is as strict.
- **Loading the state after the graph,** and segments of 4,096 events, were in the second real run.
