# ledger-2: a treasury with two officers lost its credits with one phone

Found by a review.

**How it showed.** Bob, one of two officers, lost his phone and got his account back. No vote could name him again, so the treasury could never pay.

**Cause.** An officer was one key for ever, and the quorum may be all of them.

**Fix.** While fewer than a quorum have their keys, the former officers may vote to appoint a board, with any key of their accounts. The page offers that vote. The page and the command warn of a board that needs every officer.

The first form of the fix kept a former officer's *earlier* vote for a board too. One hostile officer could then revive a stolen key's vote by changing keys, and carry it alone. So a vote now records the later key that cast it, and ends when the key that cast it has gone (ledger-4).

**Test.** `FormerTrusteesTest.aTreasuryOutlivesAnOfficersPhone`, `aHostileOfficerCannotReviveAStolenKeysVoteByChangingKeysToo` and `aFormerOfficerVotesOnlyForABoardAndOnlyWhileNeeded`; in the browser, "an officer with a new phone helps to name the officers anew".

**Cost.** A rule and a format changed: each vote in an account's record has one more byte, or 33. Whoever can recover an officer's account can gain that officer's vote for a board. It still takes a quorum of distinct officers. An officer who loses the *account* is not helped, which is what the warning says.
