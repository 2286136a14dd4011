# archive-12: a node that stood still blamed an honest archive for an erasure

Found by a tester.

**How it showed.** A halted node warned that an archive "lacks the true text" of a post, which raises `CommonsArchiveIsFailing`. It was seen once.

**Cause.** The node judged the archive's page by its own erasures, and the post had been erased in a block that it did not have.

**Fix.** A page that fails so passes if it proves itself, under the certificate of a later block.

**Test.** `ArchiveFaultsTest.aNodeThatIsBehindDoesNotBlame...`, which was seen to fail before. The case was not run again on real processes.

**The limit.** A node that has missed a change of roster as well cannot check that certificate, and still warns.

**Cost.** A second read of a page that fails.
