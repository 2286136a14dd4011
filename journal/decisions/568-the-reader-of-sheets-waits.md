# The reader of sheets waits until it is needed

With the xlsx reader, the forecasts and the new views, the script that every visit runs grew from 255 kB to 387 kB, and the first balance came later. The reader is 88 kB of that,
and only treasurers need it. It now lies in the page as text, as the QR library does, which leaves 302 kB. A file of its own was no option, since the page must work as one file from a disk.

Milliseconds to a verified balance on a first visit: medians of five, old and new in turn (`start.benchmark.ts`; Chromium slowed down four times, and a stand-in for 300 nodes).
The machine was shared and overloaded, so only the two figures of one pair can be compared.

| | `b1de3a53` / now | | |
|---|---|---|---|
| The reader runs at the start | 1,728 / 2,562 | 1,677 / 2,397 | 1,984 / 2,897 |
| It waits | 2,040 / 2,078 | 1,538 / 1,287 | 1,277 / 1,381 |
