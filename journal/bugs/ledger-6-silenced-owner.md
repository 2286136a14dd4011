# ledger-6: a thief kept the owner from voting

Found by a review.

**How it showed.** A thief spent the allowances that all of an account's keys share. The owner's vote to keep only her key was `over-quota`, for as long as he went on.

**Cause.** Only a key's first halt needed no allowance.

**Fix.** Nor does the vote of one of several keys to keep only itself, unless that is its vote already.

**Test.** `SilencedOwnerTest`.

**Cost.** A rule changed.
