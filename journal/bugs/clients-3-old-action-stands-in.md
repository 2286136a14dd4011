# clients-3: an action whose answer was once lost stood in for a later one

Found by a review. Twins: clients-2.

**How it showed.** Next month's `mandate collect` or `pay` printed last month's receipt, exited with 0, and paid nothing. A second `access halt` left the account unlocked.

**Cause.** Any pending file with the same operation was taken up, however old.

**Fix.** `LeftBehind` sorts operations by what a second one does.

- What only sets something (votes, collections, roles, bans and so on) is signed anew once the earlier action is proved closed. If the rules then refuse it, an earlier one that was done lately counts, but for a halt or a collection.
- What stays true (an enrolment, a change of key, an erasure) is taken up at any age.
- All else, payments above all, is taken up. If its receipt is over 30 minutes old, the command says that nothing new was done, exits with 1, and keeps the file, so every retry is refused too. `--again POSITION` says that a new one is meant after that one.

Removing the file after one refusal was rejected: a job that retries blindly would pay twice. A tester broke the first fix in three ways, all mended: a bare `--again` paid twice when it was repeated, `outcome` removed the file from under a job that still retried, and a repeated vote failed though the first was done. `mandate collect` now asks the ledger what is left before it reports a failure, and a vote that is cast no longer fails for a read after it.

**Test.** `RepeatsTest`: the rent, the halt, the vote, and `lastMonthsPaymentNeitherPassesForThisMonthsNorIsMadeAgainUnasked`. The review's own test failed before the fix. Its script on four real nodes now exits with 0.

**Cost.** A job whose answer was lost stops with 1 until a person gives `--again`, even if they have looked with `outcome`. Within 30 minutes an equal payment still counts as a repeat, with a note. One more read for a repeat.

**Since then** the rule of [clients-61](clients-61-a-repeat-that-fails-beside-one-that-succeeds.md) has replaced what this says of payments.
