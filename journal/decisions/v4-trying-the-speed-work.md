# Trying the speed work

A tester who wrote none of it tried three mechanisms for half an hour: [fetched blocks' syncs](v4-the-ledgers-costs.md), [pacing and rations](v4-nobody-whom-a-round-needs.md), and
[the verifiers](v4-signatures-near-their-limit.md). None lost data, answered wrongly or stopped the network. Two gaps in the tests are closed, and one line of the log is wrong.
The machine was shared, at a load of 100 to 190, so the real runs judge answers and not times. The old code is `53788f1b`.

## Real nodes

Each is one run of `commons bench`, with 20,000 members and 200 to 400 actions a second. It gives a node one fault at a time, so a patch, which was not kept, slowed every sync of node 0 throughout.

| Nodes | Node 0's syncs | Faults | Actions |
|---|---|---|---|
| 4 | 200 ms | Node 0 loses power three times while it is behind, and all four once | 80,184 |
| 4 | 400 ms, and in another run 80 | Three times: node 0 wakes from a pause as node 1 loses power, so that its shares are needed, and within 4 s the rest lose power. A snapshot every 8 blocks, and 32 | 36,258 and 25,436 |
| 5 | 300 ms, and in another run 60 | A node leaves and returns while node 0 is paused, and node 0 loses power while it catches up | 60,195 and 36,258 |
| 4 | 100 ms | A pause of 20 s, and a loss of power. Also with the old code | 28,253 |
| 7 | as they are | One node forges and later another withholds, while node 0 is paused three times and killed once | 45,346 |

Every action got its receipt, and every promise was kept. With 300 and 400 ms node 0 took up to a minute to start, and so slept through some of its faults. That is why those were run again with quicker disks:
then it lost power within about a second of entering an epoch, and within seconds of loading a snapshot. Whether certificates waited at those very moments was not recorded. After the pause of 20 s
node 0 served again in 10 s and voted in 9. With the old code those were 18 and 2.

**The race.** A sync may end just after the writer has found it under way, and before the writer asks whether to start another. The second then carries an older block, and ends after later ones are shown.
`Checkpointer.noteDurable` is right about that. `CertificateQueueTest` now forces the order, and fails with the mutant `durable-block-falls-back`.

## Junk and hoards beside a lagging node

The guess was that the new measure frees liars. If a third of the seats carry junk and one honest node is not taking part, a liar is the measure, and none of them is wasteful.
By reading that is so, but it cost nothing that these runs show. Simulated waits in ms, p50 / p99:

| Case | Seed | Old | New |
|---|---|---|---|
| 2 of 7 carry junk, at 40,000 a second | 1 | 1,114 / 14,615 | 1,147 / 14,942 |
| and one honest node's link is 150 ms longer | 1 | 1,729 / 11,862 | 1,638 / 11,993 |
| 400 ms longer | 1 | 2,654 / 12,321 | 2,589 / 20,709 |
| | 2 | 3,326 / 12,845 | 2,621 / 12,583 |
| | 3 | 2,671 / 12,845 | 2,556 / 12,452 |
| it is paused for 0.6 s in every 2 | 1 | 1,581 / 13,631 | 1,761 / 11,665 |
| it is dead for 11 s, which is beyond a third | 1 | 10,748 / 20,709 | 10,748 / 20,709 |
| | 2 | 10,945 / 20,840 | 10,813 / 20,709 |
| 5 of 16 hoard, at 1,000 a second, and every link is 150 ms longer | 1 | 3,080 / 7,242 | 2,900 / 6,750 |
| one honest node's link is 400 ms longer | 1 | 1,851 / 6,652 | 2,073 / 6,193 |
| it is paused for 0.6 s in every 2 | 1 | 786 / 4,653 | 786 / 4,620 |

The clients of the junk cases retry after 10 s, so their p99 moves in such steps. The one worse p99 did not come back under two more seeds. Junk was not tried beyond 7 seats, nor from liars that otherwise take a full part.

## Signatures

**Repeated keys were hardly compared.** The comparison with the library repeated a key only in copies of one good signature. A verifier that gave all of a key's signatures one weight passed it, though that key's owner
could then have had two forgeries accepted by some nodes. The verifier itself was right. Each batch of the comparison is now followed by one of as many different signatures by one key, its opposite, and both with torsion,
and by a cancelling pair among them. The mutant is `batch-weights-by-key`. Then no verdict differed in 205,829 on 8 lanes of longs and of doubles, or in 61,059 on 4 lanes of doubles; the added batches are not in those counts.

**BLS.** `Bls.verifies` and `isPossessed` agreed with the library's `core_verify` on 2,142 pairs. The keys were at infinity, summed to it, were the generator or its opposite, or lay outside the group, also two whose sum is inside.
The signatures were at infinity, negated, doubled, of the other suite, or had every setting of the flags, or a flipped bit. And 3,000 good ones held on several threads while the collector ran.

## Changed tests, read a second time

| Test | Verdict |
|---|---|
| `BeyondTheFaultModelTest`, both cases | Stricter: one now opens only what was synced |
| `KernelsTest` | Stricter: it proves the results too. What only moves limbs is left to the comparison |
| `BatchVerifierTest.poisonWastes…` | Accepted, since the account of savings is gone. It bounds steady poison on wide vectors. It meters neither the library's time nor poison that comes and goes |
| `VouchingTest.fewerMayWait…`, `WastedItemsTest` | Accepted. The assertions are the same, under the new rule's condition. `aLiarGainsNothing…` holds only while the silent and the wasteful are within a third |
| The outside check's altered line | Stricter: the change is the least possible, and always is one |
| `UpgradeTest`'s later build | As strict: it now inverts slices too, and no limit or assertion changes |
| `MirrorTest`'s texts | Stricter: texts must stay unless `--no-texts` is given, and must still go then |

## Mended since

**speed-1.** Just after a pause, a node said for about a second that it was "waiting for 0 certified blocks that it missed", and then for -1. It rightly answers no reads until it has fresh news of its peers, but
`BlockSync.waitingFor` counted by the old news. It now names the peers whenever the lag is not positive. The line is older than this work. `BlockSyncTest.afterAPause…` was expected to fail.
