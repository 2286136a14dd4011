# Where the known bugs stand

Twelve searches of version 4 found 61 bugs, and a reading of the journal gave 113 rows, n-1 to n-113. This is their state. The [index](../bugs/README.md#version-5) has an entry for each that was worked on.

The work was done on a [host that withheld half of the processor](v5-ci-on-a-throttled-host.md). So many fixes have a passing test, and still lack another check. Those debts are listed here, and are owed.

## Mended

| Ids | Its test was seen to fail without the fix | The case that first showed it was run again |
|---|---|---|
| rules-1 | Yes | Yes: a network that 76a84ced6 had halted went on, with its four receipts |
| halts-1, liars-1 | Yes | Four times each, of five. Version 4 also survived liars-1 twice on that host, so those runs show little |
| halts-4 | In part | Yes, once |
| halts-2, n-46 | Yes | No |
| limits-1 (but for rescues), limits-2, limits-3, liars-3, n-60 | Yes | No. Where a script was tried, nodes started too slowly for it, under version 4 too |
| halts-3, halts-5, rules-2 to 5, user-1, operate-5 | Yes, under version 4's rules | No |
| clients-1, 3, 4, 8, 12 | No | Yes, on the fix's first form |
| clients-2, 5, outside-1 | Yes | Yes |
| clients-9, operate-3 | No | Yes |
| clients-10, outside-6, n-1, n-2, n-7 | Yes | No, but for a later tester's two cases of a lost store and a second mirror |
| record-1 to 3, scale-1, scale-2, n-17 | In TypeScript, and record-2 in Java too | No |
| clients-6, clients-11, scale-3, record-4, liars-2, n-45, operate-4, operate-6, outside-10, outside-11, user-6 | No | No |
| outside-2 to 5, 7 to 9, n-100, operate-7 | Yes | The sheets are the tests' input, at the readers |
| review-1 | Yes, in Java | The test is that case |
| The archive's three | Yes | Its newest blocks: yes. The failing bucket: the run timed out, and must be repeated. Its memory: no |
| n-11 | Yes | See [the costs](v5-what-the-fixes-cost.md) |
| n-49 | It had been mended, by reading | |

Once the host was quiet, these cases were run again at `b79e9237e`, on real processes, once each. That replaces a "No" above, and what their own entries say of it.

| Result | Ids |
|---|---|
| The bug is gone | limits-1, 2 and 3, liars-2, 3 and 4, halts-3, rules-2, 3 and 5, user-1, record-1, 3 and 4, clients-6, operate-4, and the archive's failing bucket |
| Its script could not be tried then, and [passed later](../bugs/v5-rules-4-an-operator-accepted-a-rent.md) | rules-4 |

Version 4 was not run beside them. liars-3 sometimes passes unmended, and needs four more runs. liars-4 had failed twice on the starved host, and was near its threshold on fast machines, so it still counts as open.

A second model tried the port, the closed spaces and the upgrade on real processes for half an hour, and found four bugs, which are mended. It took four nodes from version 4 to 5 under a light load with kills, once.
The ration, the budget of memory, the rents and the outboxes were only read by another. **Nobody else has tried or read** the rescue's changes, the sheets, `audit`, `coop found`, or the mends of those four bugs.

## Open

| Ids | Expected failure |
|---|---|
| In part: n-3, n-47, n-66, n-102, user-2, 3, 7, limits-1 in a rescue, a port that is resumed from a snapshot of its memory | Yes |
| n-4, 6, 8, 9, 10, 12, 13, 18, 19, 20, 23, 24, 25, 26, 39, 40, 54, 61, 62, 75, 76, 78, 79, 80, 82, 83, 85, 89, 90, 91, 93, 95 to 98, 108, 109 | Yes |
| In part: liars-4; clients-7; n-5 for a held rent; n-101's section titles | **None** |
| In part: page-7, 11 and 12. The rest of page-1 to 16 and user-4 in the page were mended later, each with a test in a browser | Yes |
| user-5, where only the guide's sentence was changed; n-32 | Yes |
| In part: n-21 and blackout-1 | Yes |
| n-22, which [no run has shown again](v5-where-the-time-goes.md); n-27, n-29 to n-31, which are timings; TypeScript's forwarding of many references | **None** |
| All other rows, which nobody has worked on. [An earlier list](920-a-verdict-for-every-known-bug.md) has many of them, and still calls some mended ones open | **None** |

n-48, n-64, n-65, operate-1 and operate-2 were mended later. Another model tried the port, the forwarding of references and the restored node on real processes, and only read the shards' changes and the leaving. Nobody else has tried the page's mends.
n-4, n-6, n-25, n-108 and n-109 were analysed, and nothing was built.

## Leads

- A simulated node that returned on a throttled host called itself current while 152 blocks behind, where 64 are allowed.
- `ReturnIntoAnOverloadTest.andIfTheyHaveNone` passes by one block. Of eight seeds, one would fail before the work on speed, and two after. The scenario `hoard-after-pause` is as near its limit.
- Two real submissions got *wrong-key* during pauses, under a load that rotates keys. Cold nodes on full cores vote only for up to 30 s, with no fault.
- Voting only was tried by another model on 9 and 13 real nodes, without liars, partitions or heavy load. The changes after `d7e27c2f0` and those for liars were not.
- `bench --real-nodes 1` collapsed in 9 of 12 runs with 12 cores for its generator.

## Changed tests that nobody else has checked

- The models of rents and debts have version 5's rules, and the outside model writes down stopped rents after a stall.
- `SignaturePoolTest.beyondABound…` fills the room with short actions, where it used junk. `VoteFirstRoomTest`, `WorstCaseMemoryTest` and `EventBufferTest` take their limits from the new weights.
- `tabs.test.ts` waits for the three reads that one look for an equal payment now takes, where it waited for one.
- `ScriptedDisasterTest.aLentLedgerTakesNothing…`, which is new, waited 5 s for the lender to get ahead. With all fixes merged that made 55 blocks, which an offer covers, so no ledger was lent, and the test said so. It now waits for 80 blocks.
- `ContributionTest.aMembersNameStaysWithTheirOwnCoop` demands a refusal, and then gives consent. `RescuePlansTest` lends a ledger where it copied one.

The port's tests were read by another model. They are as strict about paying twice, and would miss a needless 409.
