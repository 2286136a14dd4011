# 420. Every answer in slices, and blocks one by one

**The problem.** Seeds 9501086 and 9503582 gave a link a queue of 1.5 and 2.7 MB, and a page of posts was longer. It was sent whole, overflowed the
queue, and closed the link, for ever. Blocks went in slices, but chunks, pages and changes of roster did not; a frame could therefore be an eighth of the heap, with
a second shared room in the node's links to bound that. And blocks were asked for in stretches, with their own window, beside the chunks' one.

| Option | |
|---|---|
| Slice pages as blocks were, each kind in its own way | Not built: a third copy of one idea. |
| The asker pulls slice by slice | Not built. An answer could be called off, but a forgery would have many senders, and the donor would read a block again for each slice. |
| **An answer is bytes, and travels as numbered slices that repeat its request** | Four kinds of message, `LongFrames` and the stretches go. One `Downloader` paces blocks and chunks alike. |

A slice that finds its predecessors evicted ends its answer empty, which is a refusal. Before, it was a forgery, and cost an honest peer a minute's trust.

Both seeds pass, and are in `FailedSeedsTest`; so did seeds 42000000 to 42001499. `./commons sim --scenario third-back --nodes 100 --peak-seconds 20`, one seed:
the returners served after 28 s (median) and 40 (the last) at `b262b77`, and 31 and 41 with this.

**What it broke.** Seed 8111414 (uplinks of 1.8 Mbit/s, pages of 2 MB) failed again. Its plan under 16 seeds, by a throwaway loop:

| | Not back in time |
|---|---|
| before any of this | 0, though the seed itself took 96 s of the 136 allowed |
| slices; blocks and chunks in separate lanes, so that blocks pass a page | 11 |
| and a request is made only when a peer has room for it | 10 |
| and a snapshot's chunks pass a page too | 12 |
| **and no new snapshot for 30 s while blocks wait for a page** | 0 of 40 |

The node needed the newest page for its next block, took itself for stuck before the page had come, and began a snapshot in which that page had changed again.
The old code had that circle too, and left it by luck. The rule about room was needed elsewhere: `Fetcher` gives room to its waiting requests in no order, so with 192 blocks wanted the next
one could wait for seconds (`JunkSlicesTest`).

**Worse:** the plan of seed 390211 (0.7 Mbit/s, [391](391-an-attack-on-the-changes.md)) is not back in time under 3 of 40 seeds, and was under none. Three peers all send the page that
one of them was slow with. Fetching no blocks meanwhile made it 2 of 40, and was dropped.

**What stays in `SyncServer`.** A repeated request is answered once, and one that was given up on is dropped. Slices do not replace that: it concerns which answer is sent, not how.

**Wrong guess:** that only blocks which have proved genuine may tell how long blocks are. While a liar sat on the first, nothing was learned, and two were asked for at a time.
