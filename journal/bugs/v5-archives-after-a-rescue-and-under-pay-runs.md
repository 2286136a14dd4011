# An archive lost given-up blocks, and ran out of memory on pay runs

A model that tested the operator's tools found the first two, and one that tested the limits of memory the third. All showed on real processes.

## A failed read counted as "no such segment"

A rescue gave up a receipted payment that the archive had stored. Its bucket answered one read with `503 SlowDown` while it went back. It kept nothing under `restarts/`, said nothing, and wrote
the new history over the only record.

`Restarts.bytesOf` used `Curator.attempt`, which turns every exception into "absent". Now a store that fails is thrown, and going back is done again, as it is after a crash. Only a bad
sector counts as absent, with a warning, since waiting for it would stop the archive for ever.

The other uses of `attempt` were read. Each leads to fetching again or to deleting what the nodes still have, and `seal` reads once more, without it, before it replaces a part of a segment.

## The newest given-up blocks were only in memory

An archive writes a segment once its 64 blocks are there. A rescue gives up the newest blocks, so those are just the ones that it held only in memory, and going back dropped them.
They are now set aside first. Storing each block as it comes would also survive a crash of the archive, but costs 64 times the objects, and it attests to none of them. So an archive that
is stopped before the rescue still has only whole segments.

## Lines of 64 blocks waited in the heap, however many rows they had

With 1.4 million rows of a run with a long name in one segment, an archive of 3 GB (a heap of 768 MB) ran out of memory, and again at each start. With 1.06 million it reached 670 MB. That is about 540 bytes a row.

| Option | Verdict |
|---|---|
| Write drafts and merge them into the segment's one volume | Every line of a crowded segment is written twice |
| A limit that follows the heap | Volumes would differ between machines for no gain |
| **End a volume after 262,144 positions,** the bound that `DerivedLines` has | Chosen. Volumes already end inside segments at gaps, so readers need no change |

That bounds the lines at about 210 MB, with the block that passes the limit. At the peak a segment then makes two volumes, and at normal load still one.

## Tests

`RescuedArchiveTest.aStoreThatFailsWhileItGoesBackCostsNoGivenUpBlock` and `givenUpBlocksAreKeptThoughTheirSegmentWasNotWhole`, and `CrowdedSegmentTest`. Each failed without its fix. The last
checks the bound, and not the heap.
