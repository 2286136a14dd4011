# One budget of memory

**The problem.** Three crashes had one root: a limit counted blocks, or bytes on the wire times an assumed factor, and what lay in the heap was many times that
([limits-1](../bugs/v5-limits-1-a-lagging-node-without-peers.md), [limits-3](../bugs/v5-limits-3-a-slow-disk-in-pay-runs.md), [liars-3](../bugs/v5-liars-3-short-rows.md)).
Most limits were also fixed numbers, chosen for a heap of 4 GB, though the manual allows 1.5.

| What waits | The limit was | It is | At 1.5 and 4 GiB, in MiB |
|---|---|---|---|
| Uncertified blocks | none, or 32 fetched ones | 1/8, by their weight | 192, 512 |
| Fetched bodies | 64 blocks | also 1/32 | 48, 128 |
| Skipped blocks that are checked | 32 blocks | also 1/32, by their weight | 48, 128 |
| Writes | 256 MiB, without the lines | 1/12, with them | 128, 341 |
| The log's backlog | 128 MiB | 1/32 | 48, 128 |
| Decoded actions | 64 MiB on the wire | 1/16, by their weight | 96, 256 |
| Payloads | 1/4, up to 256 MiB | 1/8, up to that | 192, 256 |
| Rounds ahead of the ledger | 1/16 on the wire | 1/10, by their weight | 154, 410 |
| Events without parents | 512 MiB | 1/8 | 192, 512 |
| Cached receipts | 524,288 positions | 1/32, by their weight | 48, 128 |
| Cached pages | 128 MiB | 1/24, up to that | 64, 128 |

With the clients' eighth they add up to 0.9 of a heap of 1.5 GiB, and 0.8 of one of 4. They are never all full: a payload counts in up to three of them, and a node that follows blocks decodes no events.

## Where the ledger waits

| Option | Verdict |
|---|---|
| The certifier gives the ledger no more than so many positions | The finder's proposal. A position takes 250 bytes as a row, and 5,400 as a post of 4 KB. Nor does the replica know a round's positions before it is applied, so it would have to hand over one round at a time, or guess. Not built |
| The writer blocks until there is room | It is also the thread that takes certificates and pieces, so it would wait for itself. Not built |
| **The writer puts blocks aside, and goes on with all else** | Chosen. `Restorer` did that already for a page of posts. The weight is known exactly, it serves rounds and fetched blocks alike, and the replica sees only a slow ledger, which it has long been tested with |

**It cannot deadlock.** The ledger takes a block whenever the uncertified ones are within their share, and so always when there are none. A block's certificate needs only that block and those before it. So the oldest block that any honest
ledger lacks a certificate for is applied by all that need to sign it, or its certificate is fetched from one that is ahead. That holds at an epoch's end, and when all start with long logs. The one trap is that the writer reports a block late while it
hashes it beside the next. It therefore reports before it waits. The share can be passed by two blocks, since a block's weight is known only at its end.

## Weights

A block is weighed by its arrays: the changes, the undo logs of records and hashes, pages, posts, outcomes, lines and body. `HeapWeightsTest` compares that with the collector's count.

| Blocks | Live, bytes | Weight |
|---|---|---|
| 500 empty | 5,399,968 | 5,586,402 |
| 40, with 51,400 positions of a pay run to one account | 11,871,568 | 13,418,786 |
| 50, with 1,000 posts of 4 KB | 5,470,048 | 5,378,677 |

Actions are weighed by a formula, which errs upwards by up to two times. The decoder counts the elements of lists, so a new kind of action needs no weight of its own.

## What stays a count

- `CertificateQueue` still lets 32 blocks wait for a sync, since each reader searches every undo log, however short. The share comes first where blocks are long.
- The 64 fetched blocks, 32 skipped ones and 512 cached ones stay for like reasons, beside their bytes.
- Checkpoints keep their 96 MiB, since all nodes must take them at the same blocks. So do `EventLimits`, which decide what is valid.

## Wrong guesses

- That every share could be a plain fraction. In a simulated heap of 60 KB the log's backlog was smaller than one batch, and the replica waited for ever. It now has a least size, and a batch ends at half of it.
  The old code had the same trap at 128 MiB, which 64 events could not reach.
- That the first test's pay runs and posts were paid and published. They were refused, so it weighed nearly empty blocks. It now asserts the positions.

## What is left

- A rescue applies every round that the logs decide, and holds those blocks until its restart is signed. That cannot wait for certificates, so it would take a ledger that lets go of its undo logs, and a second pass to certify. It was not built.
  A ledger that was level needs only the few blocks that were under way. `ForkedVoterInARescueTest.aRescueTakesNoMoreOfTheHeapForALongerLog` is expected to fail.
- A liar's junk at a far height can fill half the room for unchecked blocks, so that a returning node asks for one block at a time until it gets there. That costs time, and no memory. To check blocks out of turn would cost each honest catch-up a second check.
- One round's actions are decoded together, at up to eight times their bytes. Only a rule of validity could bound a round.
- A start reads all logged events. Their payloads go to the disk beyond their share, but their headers stay.
- `Mender.standbyFor` keeps a shard of one period, and `BorrowedCopy` a period: up to 256 and 512 MB among four seats, by calculation.
- Each kind of unchecked answer keeps its 64 MiB, since that is also the longest that can be fetched.

## What was run

The change to the replica passed both simulations of 300 nodes, 200 random seeds and 12 disasters. `sim --check` was broken off for want of processor time after the scenario `stall`, with all 139 limits until then kept.
The four scripts that first showed these bugs have not been run to an end on the fixes. The machine was so starved that two of them did not show their bugs on version 4 either. So the fixes rest on simulated nodes and on tests of their parts,
and their cost on real processes is not measured.
