# 230. Two ways round the toll

A review of 221 asked what else a member could put in a block, to make later questions about it dear. Both answers are tests in
`OldReceiptsTest` that failed first. They count work; neither attack was timed.

**Long posts.** The toll and the pages both went by the number of actions. A block of 256 posts of 16 KiB had no pages and was free, and
each unsigned request for one of its receipts, or for a state hash in it, had 4 MiB read and hashed.

| Option | |
|---|---|
| Pages for every block | Not built. An idle network would write two more records a block, to save nothing. |
| The body's length in the header | Not built. It changes what is signed, for the sake of a limit. |
| **A body counts as an action for each 256 bytes, if that is more** | Such a block gets pages, and a state hash in it pays. |

The length is known only once the body is read, so a refusal saves the hashing and not the reading.

**Ids picked to be alike.** The guide holds two bytes of each id, and every match had its page read again. A member can pick those bytes
for 65,536 signatures an action. With 8 such actions a receipt read its page 8 times; now once. One such action in every page still
has all the pages read, but not hashed.
