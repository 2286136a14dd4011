# door-12: forgeries from many prefixes kept newcomers out

Found by a review.

**How it showed.** With an unchecked forgery on every connection, each from a prefix of its own, a newcomer was hung up on.

**Cause.** An unchecked action counted as waiting for a receipt, so nobody could be closed but the newcomer.

**Fix.** Before the newcomer goes the oldest connection whose actions are all still unchecked. They can be sent again at no risk.

**Test.** `ManyPrefixesTest`.

**Cost.** None.
