# k-57: if no node had saved version 1's last block, the move needed a rescue

**Found** while the fixtures of version 1 were written ([510](../decisions/510-version-1-is-frozen.md)).

**How it showed.** After the vote every node waited for a peer to prove the move, and none could. Nothing was lost, but the network stood until a rescue.

**Cause.** The old release hangs up as soon as it has the last certificate, often before its own share has left. If its ledger then lacks the block, nobody has a certificate, and the new release signed nothing of version 1.

**Fix.** A node that gets no proof runs its old log on a copy. If that decides the end of version 1, it sends its shares of the last blocks to every peer, and certifies them once it has a supermajority's (`UnsavedEnding`). The rest fetch them from it.
We had thought that this needed a rescue's locks. It does not, since these are the very signatures that the old release would give from the same disk. A key that has locked a rescue of that epoch gives none.

**Test.** `MoveTest.ifNoNodeHasSavedThemTheirSignersCertifyThemAgain`, on real processes.

**Cost.** A start that is too early also runs its log once, and warns 2.5 s later.

**What stays.** If too few of the signers still have their logs, it takes a rescue, which merges the logs that are left.
