# k-92: Small leaks

**Found by** earlier reviews, by reading.

## Mended

**Equal posts of the command showed.** A sealed post's salt was a keyed hash of its text, by which the outbox knew a repeat. The salt is now random, and the folder keeps that hash in a file that is named by the body's. An older action has no such file, and is known by its salt as before.
It costs one small file for each sealing. The test is `ClosedSpacesTest.equalPostsOfTheCommandHaveNothingInCommon`.

**Spaces' feeds carried other spaces' erasures.** A node that had dropped a post gave its erasure to all, since the erasure's own proof may be false where the rules had no need of it. It now checks that proof against the roots in its memory. The rules demand one for every post of a full page.
So what is left is an erasure of a then new post, in a feed that is read long afterwards. The test is `SpaceFeedTest.aDroppedPostsErasureIsInNoOtherSpacesFeedUnlessItsProofIsFalse`. This was not run on separate processes.

Both tests were seen to fail. Version 4 also [mends](../decisions/v4-cards-and-a-secret.md) what cards showed, and what former members could confirm.

## What stays

| Leak | Why | Expected to fail |
|---|---|---|
| A roll's maker learns accounts' kinds | Whoever checks a tally must learn who could vote. Leaving treasuries on the roll, and refusing their ballots, would let a steward take up the waiting accounts after the roll is fixed | `PrivateDoorTest.aRollDoesNotTell…` |
| A sealed payment confirms guesses at plain names | The payer and the ledger must both work the marks out. A salt in the action is in the receipt too, and the account's changes with each line, so any incoming payment would void the action | `SealedReferencesTest.aSealedPaymentConfirms…` |
| Rows of version 1 confirm guesses | Their hashes are certified, and members hold them | None: no code of today makes one |
| The answer to a guess takes no constant time | Not tried | None, since no test here is timed |

For the names, a secret of the state is no help, since the payer must know it too. The next thing to try is a lasting secret in the payer's own tree, made with its first claim or rent, which each mark in a sealed payment takes in.
