# tests-1: A first read from an archive missed a test's limit

**Found by** CI. In `ArchiveFaultsTest.aSeedsPageIsOfUseThoughOneOfItsPostsWasErasedSince`, the test's client gave up after its 2 s. An archive's own client waits 20 s.

**Cause.** A process's first read from an archive loads the HTTP client, which takes about a second of processor time. Later reads take 20 to 30 ms. On a busy machine that second counted against whichever test came first.
I suspected the new HTTP library of [k-69](bug-k-69-an-archives-first-address.md), but version 2 took 940 ms and this one 980.

**Fix.** `WithAnArchive` makes one read while it sets up. No limit or assertion changed. On one core beside two busy loops, the test failed four times of four before, and passed four of four after.
A second reader accepted it, and noted that these ten classes no longer meet a first read.

**Left.** `RescuedArchiveTest` once missed the same 2 s on an overloaded machine, in a read of blocks. That may have another cause.
