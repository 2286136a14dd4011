# ledger-16: an officer who backed four motions could not vote to remove a key

Found by a tester, by reading.

**How it showed.** The vote was an *unfit change* until the officer had withdrawn all the others. QUOTAS.md promises it "whatever else they back".

**Cause.** The memory for that vote was set aside, but it counted among the four.

**Fix.** One vote to remove or recover a key does not count.

**Test.** `AccessTest.andCanDoSoWithAsManyVotesOpenAsAreAllowed` failed before.

**Cost.** A record may hold seven more votes.
