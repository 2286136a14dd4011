# clients-51: a node that lagged behind a fresh invitation made it seem used

Found by a review, as a lead.

**How it showed.** `link join` said "this link has been used already".

**Cause.** An account that the node did not have yet counted as one with another key.

**Fix.** Both libraries say that the node does not have the account yet, and to try again.

**Test.** `SharedLinksTest.aNodeThatLagsDoesNotMakeALinkSeemUsed`. The TypeScript side has no test.

**Cost.** None.
