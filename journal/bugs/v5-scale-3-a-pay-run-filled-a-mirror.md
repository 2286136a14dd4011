# scale-3: A pay run filled a mirror's heap

**Found by** a model that tested large data on real nodes. A co-op's mirror on a machine of 3 GB ran out of memory behind a run of 2 million rows, and again at the next start.

**Cause.** 24 parts of the feed could wait, since each has about a megabyte of blocks. But a row takes three bytes there, so a part has up to 300,000 entries. One step took them all, and queued two inserts for each before it ran any.

**Fix.** What waits is counted in entries: 120,000, or one larger part alone. The writer runs its inserts every 10,000. By reading, a webhook's events had the same fault, at about 1 kB each, so they are now written every 10,000 too.

**Test.** `FeedAheadTest`, with the mutant `a-pay-run-fills-a-mirrors-heap`, which counts parts as before.
