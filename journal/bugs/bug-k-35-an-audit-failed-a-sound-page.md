# k-35: An audit could fail a sound page that was being written

**Found by** reading what archive-6 had left. After an erasure an archive writes a page anew, perhaps with a later epoch's certificate. It stored that epoch's roster only at the end of its step, and an audit in between failed.

**Fix.** `Curator.put` stores any new roster before the page.

**Test.** `ArchiveFaultsTest.alsoIfTheAuditReadsThatPageTheMomentItIsWritten`, seen to fail without the fix.

**The other half is no wrong answer.** After a gap that a vote left, only the lines can prove an account's chain. If no node has them, the audit says that the chain is the archive's own word.
