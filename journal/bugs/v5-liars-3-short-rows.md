# liars-3: Short rows took fifteen times their bytes

**Found by** a model that tested lying nodes, on real processes. One seat of four sent 40 valid events of 1 MB, each with 733 batches of 256 rows whose references had one letter. That filled heaps of 600 MB in four of four runs, and ended all honest nodes in two.

**Cause.** `SignaturePool` kept 64 MiB of payloads decoded, and assumed that they then take four times their bytes. A row of five bytes became a record, a string and an array.

| Option | Verdict |
|---|---|
| Charge rows more in `EventLimits` | It changes which events are valid, so networks of version 4 would stay open to this, and honest pay runs would get less of each event |
| Weigh decoded actions in the pool | Taken, but not enough alone: a round's events are all decoded together, and one round can order all 40 |
| Hold the decoded form by a soft reference | The heap would still fill before the collector let go |
| **Keep the rows as bytes** | Taken too. `Decoder.packedList` checks every element, and decodes it again when it is asked for. It changes no outcome. A roll's accounts are kept likewise |

| Action | Bytes | Live when decoded | Weight |
|---|---|---|---|
| A transfer | 109 | 388 | 756 |
| A post of 2,000 bytes | 2,125 | 4,604 | 8,820 |
| 256 short rows, which took 24,084 as objects | 1,684 | 4,380 | 7,824 |
| A roll of 1,000 | 2,110 | 6,119 | 8,760 |
| Eight deletions of records | 141 | 1,044 | 1,652 |

The pool also decoded all trusted events of a batch before it ended any, and a batch could have any number of those. It now ends each at once.

**Tests.** `HeapWeightsTest.aDecodedActionTakesNoMoreThanItsWeightNorThanEightTimesItsBytes`, and `SignaturePoolTest.beyondABoundItKeepsOnlyTheVerdictsAndDecodesAgain`. That used to fill the room with junk, which is never decoded and so no longer counts. It now fills it with short actions.

**Cost.** Each pass over a batch decodes its rows again.

**Long junk answers** were a lead of the same tester. A lean body of up to 3/32 of the heap was copied into a buffer half as long again, and then out of it, before it could be checked. `LeanBody.fill` now measures first and copies once, so at most 2.5 times its bytes are held, and not 4.
