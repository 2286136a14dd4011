# attack7-2: A lost withdrawal hit a proposal that was made after the rescue

**Found by** a tester who attacked the fix of [operate2-1](bug-operate2-1-lost-actions-hit-other-things.md), on real nodes.

**Cause.** That fix left proposals out, since an approval carries its change. A withdrawal has only the number.

**Fix.** A restart notes the count of proposals too.

**Test.** `RenumberedTest.norWithdrawsAnApprovalOfANewProposal`.
