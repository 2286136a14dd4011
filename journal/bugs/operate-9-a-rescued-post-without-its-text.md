# operate-9: a rescue threw away the texts of posts that were in its own logs

Found by a review.

**How it showed.** The only node with a block's certificate offered it, and was gone. A post in it had its receipt, and could never be read.

**The cause.** `LastBlocks` preferred an offered block, which holds no texts, to the events.

**The fix.** It applies whatever the events decide first, takes only the certificate from such a block, and replays a block only where the events lead no further.

**The test.** `RescuePlansTest.aPostThatHasAReceiptKeepsItsText`.

**The first case again.** On seven real processes the post is read after the rescue. Without the fix it was not.

**The cost.** Up to two more graphs for each offered block, in a rescue.
