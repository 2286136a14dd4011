# Mandates and offices belong to accounts

## The problem

In version 1 a mandate ended with its key, and a trustee was one key. That was safe against thieves, and ruinous for people who change phones: the rent stopped without a word, and an account
whose guardian had a new phone was locked for good by the other guardian's vote to recover it.

## Mandates

| Option | Against it |
|---|---|
| All survive everything | A thief's mandate collects the wage that arrived during the recovery, at the moment that the lock ends |
| Those survive that have stood for one delay | It needs a time that version 1's records lack, and a new rent still vanishes |
| They move to the key that replaces theirs | A thief can give the stolen key up, and so make the mandate the owner's |
| **They survive, but *keep only* holds other keys' until the owner confirms** | One more step after a recovery |

A thief who can grant a mandate can add a key, and only *keep only* ever dealt with that. So only there does a mandate need a check.
That overlooked a thief who gives up the stolen key: see [member-11](../bugs/member-11-mandates-that-nobody-answers-for.md).

## Trustees

A trustee is an account. That removed the rules for former trustees: who may withdraw, when they may appoint, and whether they count among the voters.

It added one. With one vote for all of a guardian's keys, a thief with any of them could withdraw it again and again, restarting the ward's delay, while a quarrel on the guardian's own account kept both keys alive.
So only one key votes for a locked trustee.

An open vote still ends with its key. Letting it stand would need the ward's count to know how that key left, and a rotation is the quickest cure for a copied key.

## Forecasts

The count moved from the ledger to `protocol.access`, so that Java's forecast is the rule itself. TypeScript has a second copy, held to the first by generated vectors: one for each shape of result among 20,000 random cases.
