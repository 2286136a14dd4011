# door-11: 64 half-sent requests kept every node from an archive

Found by a review.

**How it showed.** 64 connections sent one byte each, and none of seven old receipts came.

**Cause.** The JDK's server reads a request on the thread that is to answer it, and there were 64.

**Fix.** Each request has a virtual thread. Once its headers are read, an address has 16 answers at once, and further ones wait for 3 s. So answers that are never read hold up only their own address, and 256 KB each.

**Test.** `HostileArchiveUseTest.halfSentRequestsAndUnreadAnswersKeepNoMemberFromAnOldBlock`. The review's form of it failed on the old code.
As it was first brought in it passed on the old server too, since it did not let the archive accept the connections first. It has the review's half second again, and fails on the old server.

**Rerun.** In the review's script on real nodes 167 of 167 old receipts come.

**Cost.** Nodes behind one address share those 16. A long object is read from a bucket in four times as many pieces.
