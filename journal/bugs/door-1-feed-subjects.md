# door-1: eight requests for a feed killed a node

Found by a review.

**How it showed.** Each feed named one payer 400 times, in a long archived block. The node ran out of memory within 4 s.

**Cause.** `Target` kept repeated subjects, and all their positions were sorted before the repeats were dropped.

**Fix.** Subjects are made distinct, so a turn is bounded by its block.

**Test.** `FeedSubjectsTest`.

**Cost.** None.
