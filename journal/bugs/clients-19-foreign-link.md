# clients-19: the co-op's own page joined a stranger's network

Found by a review.

**How it showed.** A link had the true co-op's address, and after the `#` an invitation to another network. The page showed no id.

**Cause.** A browser with no network took it from the link.

**Fix.** The page refuses a link whose network is not the one that its host names. If the host names none, it shows the id, and asks the member to compare it. `link join` has no host, so it prints the id that it adopts.

**Test.** `web/browser/strangers.test.ts`. The review's own test failed before the fix.

**Cost.** One more request before a first invitation is shown.
