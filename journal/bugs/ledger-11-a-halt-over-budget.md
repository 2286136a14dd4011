# ledger-11: an officer with a vote open could not halt a treasury whose memory was spent

Found by a tester, on real nodes.

**How it showed.** An officer who backed a run got *over budget* for a halt, and one who had halted got it for a vote to revoke.

**Cause.** Each officer has paid for one vote, and any further one was charged.

**Fix.** A halt is not charged, and one vote of each officer to remove or recover a key is counted apart from the others.

**Test.** `AccessTest.anOfficerWithAVoteOpenNeedsNoMemoryToHaltOrToRemoveAKey`, which failed before. The tester's script now holds.

**Cost.** A rule changed. A treasury can hold up to about 40 bytes an officer more than it is charged for votes.
