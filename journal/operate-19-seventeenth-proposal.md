# operate-19: an operator's 17th proposal closed its oldest, and nobody was told

Found by a tester.

**How it showed.** A proposal with two of three approvals was gone after 16 more, each of which said only "done".

**Cause.** The ledger does that on purpose, so that nobody can crowd out others' proposals. No document said so, and no command looked.

**Fix.** The command refuses a 17th, and names the one that would go, unless its proposer has withdrawn their approval of that. The manual and PROTOCOL.md state the rule.

**Test.** `FoundingTest.aSeventeenthProposalDoesNotCloseTheFirstUnasked`.

**Cost.** One more read before a proposal. Commands that run at the same moment can still pass the limit together.
