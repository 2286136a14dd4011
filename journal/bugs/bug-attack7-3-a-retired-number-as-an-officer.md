# attack7-3: A retired number became an officer, and the treasury's credits were stuck

**Found by** a tester who attacked the fix of [operate2-1](bug-operate2-1-lost-actions-hit-other-things.md), on real nodes. A lost member's old number was named as one of two officers, who must both vote.

**Cause.** A trustee needs only to be named with its account's first key. A retired account's is nobody's, and the command copied it from the card.

**Fix.** From version 3 that key appoints nobody, by a vote or by an election.

**Test.** `RetiredNumbersTest.itBecomesNobodysOfficer`.
