# ledger-1: one guardian's key locked two accounts for good

Found by a review.

**How it showed.** Alice, Bob and Carol guard one another. Carol's key halts both others. Each needed the other's vote, and both votes were refused as `frozen`.

**Cause.** `Standing` asked that a key be empowered, which no key of a locked account is, also for a vote on another account.

**Fix.** A locked account's key may vote as a guardian, unless the leading motion would remove it. The first form of the fix let it vote as an officer too. That was taken out, since a vote for a board gives more than a vote for a payment. A tester then locked two treasuries that sat on each other's boards. So a locked officer has one vote: to revoke an officer who has halted the treasury. (The tester's script votes for a new board instead, which stays barred.)

**Test.** `LockedGuardiansTest`. The models of `RandomAccessTest` and `lab/outside` follow the new rule.

**Cost.** A rule changed. A stolen key stays a guardian until a motion to remove it leads, and no longer only until a halt. A locked officer's vote on the treasury's keys or board now takes a position, as *no vote*.
