# Three searches and a record, at 76a84ced6

Three models that had written none of the code tried version 4 on real processes, for about 55 minutes each. The machine's host withheld 30 to 70% of the processor throughout. So loads were small,
much that was planned did not run, and no time here is a measurement.

| Search | Found | Held | Not run |
|---|---|---|---|
| A record of clients under faults | The port paid a second mirror's keys again after a fail-back, and said 404 of a paid key after a lost store. The Java outbox paid equal instalments on two months again. A moved landlord's offers stayed in a mirror | One storm on four nodes with delay, 1% loss, both libraries, and kills of nodes, the mirror and PostgreSQL: 6,188 receipts, 1,083 reads and 155 statements | A second storm's checks, lost webhooks, rescues, liars |
| The operator's tools | [An archive lost given-up blocks](../bugs/v5-archives-after-a-rescue-and-under-pay-runs.md), in two ways | Backups of shards of four different times gave back all 30 periods in them. Commands that were repeated after a rescue took effect once. TLS was restored and renewed | Two runs' last checks of receipts, a second rescue, old rents through the upgrade |
| The limits of memory | An archive ran out of memory on pay runs | Full disks halted nodes, which went on once there was room. Nodes of 3 GB carried five million positions | Any check of receipts; slow readers, many connections, large spaces, polls and landlords, repair of large periods |

## Leads

Each was seen once or only read.

- A pay run of 2.5 million rows with references stood at 13,368 positions for 10 s, at one block in 5 s. `RunPayer` keeps 512 batches in flight, far more than the ration lets in.
- `commons discover` seems to ignore `trusted.pem` if the first listed node is plain HTTP.
- A rescue that gives up an earlier one of the same epoch writes over the archive's copies under `restarts/`. `LateDisk.certifiedFrom` skips pruned blocks without a word.
- `LineLog.reaching` rebuilds all of an account's sheets in a block for each 4 KB. `RunResults.write` builds all of `results.csv` in memory. Sixteen threads may each open a pruned block for feeds.
- `RunPayer.check` counts rows that the ledger would skip against the balance. The TypeScript outbox keeps a delivery whose `beforeReceipt` has thrown.
- A mirror exits if PostgreSQL is down at its start, and reads claims two at a time.

## The record's verdicts

The numbers below 500 are those of lab/PROMISES.md. Those from 500 on are further claims of the manual, which that list has yet to take up.

Of 374 promises, 88 were kept, 6 broken and 280 not checked. "Kept" means only that these short runs showed no breach.

### Broken

| No. | By |
|---|---|
| 392, 395 | The fail-back: keys pay twice after a fail-back. 395 also by the lost store |
| 248 | the lost store: the port's `/openapi.json` gives its 404 a meaning that is false after a lost store |
| 72 | Instalments: the Java outbox pays two months twice |
| 590 | A moved landlord: stale offers. Otherwise nine tables equalled a fresh mirror |
| 205 | record-3, now also seen in Java: `Fate.of` said *open* right after a proof that the action was closed |

### Kept

| No. | By |
|---|---|
| 1, 5-7, 11-13, 15, 18, 20-22, 24, 27-28, 36, 45-46, 53, 68, 83, 200-202, 208, 235, 239-241, 361, 363-364, 390, 403, 500, 506, 517, 581 | The storm's record, with the TypeScript and Java libraries and HTTP, under delay and loss. 28 without liars, 581 without a rescue. 45 and 46: one search by number got 503, as in the last record. record-4 was not tried |
| 84, 90, 103-104, 106, 112, 272 | The same record. 84: quorum and allowance |
| 110-111, 260, 588 | The mirror on PostgreSQL, with both killed. 111 for erasures only; 260 for webhooks only; 588 with an intact store |
| 34-35, 269, 287-289, 360, 362, 423, 561, 566 | Single probes: rents, a treasury and a schedule were begun, a node came back from an empty disk by a snapshot, and they were ended with that node needed. One case each |
| 10, 16, 25, 43-44, 100, 237, 243-244, 246-247, 261, 393-394, 396, 504, 507, 518, 553, 555, 560, 564, 574-575, 579-580, 582, 586 | Single probes: one to three cases each, so only a part of each promise. 43: a sound node only (see operate-4). 44: a folder in use. 564: keys. 574: a stranger. 575: an open space |

### Not checked

| No. | Why |
|---|---|
| 572 | Only members post and only admins set roles: kept. But the last admin can leave. That is by design (`Verdict.LAST_ADMIN`: "may leave, but not step down"), and no guide says otherwise, so the list words it wrongly |
| 23, 47, 98, 340 | Broken by record-1 and record-2, whose scripts were not run again. Statements of closed periods were complete in both libraries |
| 40, 63-67, 226, 266, 281, 402, 522-524, 529, 592 | They need a rescue |
| 42, 73, 223-225, 263-264, 270, 284, 430, 525-527, 594 | They need an older release |
| 31-32, 54-55, 58, 87, 206, 209, 232-234, 405, 421, 502, 505, 513 | They need liars or hostile clients |
| 59-61, 249, 310, 317, 341, 350-351, 391, 434, 536-544, 556, 567, 591 | Size and speed: the host took about two thirds of the cores |
| 3, 48-52, 76-79, 102, 118-119, 229-230, 297, 433, 528, 530 | They need archives, lost shards or hours |
| 62, 88, 227, 231, 257-259, 276, 279, 367, 369, 381-382, 397, 411, 520-521, 545-551, 557-559, 583-585 | The page, sheets, founding and packaging are outside this part |
| 113 | The check for lost webhooks did not run, since the mirror had refreshes pending at the end |
| 114, 593 | Web Push was only read |
| 2, 4, 8-9, 14, 17, 19, 26, 29-30, 33, 37-39, 41, 56-57, 69-71, 74-75, 80-82, 85-86, 89, 91-97, 99, 101, 105, 107-108, 115-117, 120, 130-132, 203-204, 207, 210-222, 228, 236, 238, 242, 245, 250-256, 262, 265, 267-268, 271, 273-275, 277-278, 280, 285, 290-292, 299-300, 307-309, 311-316, 318, 342, 352, 365-366, 368, 375-380, 383, 400-401, 410, 412, 420, 422, 424-425, 431-432, 501, 503, 508-512, 514-516, 519, 531-535, 552, 554, 562-563, 565, 568-571, 573, 576-578, 587, 589 | No time: neither the load nor the probes exercise them |
