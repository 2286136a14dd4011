# operate-19: an operator's 17th proposal closed its oldest, and nobody was told

Found by a tester.

**How it showed.** A proposal with two of three approvals was gone after 16 more, each of which said only "done".

**Cause.** The ledger did that on purpose, so that nobody can crowd out others' proposals. No document said so.

**Fix.** The ledger refuses a 17th, unless its proposer has withdrawn their approval of an open one, which it then displaces. A first form only had the command look beforehand, and the tester's script, whose commands run side by side, got past it.

**Test.** `MembershipTest.oneProposalTooManyClosesNoneButOneThatItsProposerHasGivenUp` and `FoundingTest.aSeventeenthProposalDoesNotCloseTheFirstUnasked`. Both fail with the fix undone.

**Cost.** A rule changed, and there is a new verdict, 60.
