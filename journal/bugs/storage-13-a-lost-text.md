# storage-13: a post whose text no node held stopped every archive, and could not be erased

Found by a review.

**How it showed.** The archive stopped at that page, and its error named the page's first post. `commons space erase` failed with "it is still fetching post 7".

**Cause.** A client needs a post's record to erase it, and a node gave none without the text. Nothing was attested while the archive was held up.

**Fix.** The client now asks for the record alone, which came with the fix of promises-1. The error names the post that lacks its text. The archive goes on attesting to blocks meanwhile. It still waits at that page until the post is erased or a vote lets it go: it must not take a node's word that a text is lost. How a rescue lost texts is operate-9.

**Test.** `ArchiveFaultsTest.aPostWhoseTextIsLostIsNamedAndCanBeErasedAndTheArchiveThenGoesOn`.

**Rerun.** The review's case was in-process, and failed on the old code. The test above is that case, and passes.

**Cost.** None of its own.
