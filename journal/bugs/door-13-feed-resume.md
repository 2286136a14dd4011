# door-13: a feed that was cut off before its first position skipped entries

Found by a review.

**How it showed.** A browser's `EventSource` without `after` lost its connection on a quiet network, and never got the payment that was made meanwhile.

**Cause.** It had been sent no `id`, so it began again at the newest position.

**Fix.** Every heartbeat, the first too, carries the feed's position as its `id`.

**Test.** `FeedResumptionTest`.

**Cost.** A few bytes in each heartbeat.
