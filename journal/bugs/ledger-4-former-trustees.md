# ledger-4: a trustee's replaced key kept its vote, and still counted

Found by a review.

**How it showed.** (a) A thief voted with an officer's key, which the officer then replaced. Nobody could withdraw that vote, and one other officer could carry it at any time. (b) One of three guardians changed keys and another halted the account. The owner and the third were two of four, so it stayed locked.

**Cause.** The count never asked whether the trustees still had their keys.

**Fix.** Each count drops the votes of keys that have left their accounts, and leaves former guardians out of the voters. A former trustee can always withdraw, which makes such a count. Of two guardians, a former one may second the owner's vote for a new board; without that, the other's halt still locked the account for good.

**Test.** `FormerTrusteesTest`. The models of `RandomAccessTest` and `lab/outside` follow the new rule.

**Cost.** A rule changed. A vote reads up to seven more accounts.
