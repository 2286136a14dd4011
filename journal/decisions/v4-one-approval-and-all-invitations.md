# Three things that the page could not say, because the ledger could not

| Bug | Cause | Version 4 |
|---|---|---|
| "Take my vote back" withdrew all of an officer's approvals, and called that "a vote" | The only withdrawal took all of a voter's votes | Motion 20 names one motion by its hash. The page has a button for each vote, and the command `--only WORDS` |
| A space's invitations said "Nobody is on this list" while members held some | An invitation within a co-op was written only into the guest's account, which an admin may not read | The space's tree lists those guests too, as sort 20 |
| Removing somebody who was never in a space said "Saved" | The rule set "no role", whatever was there | *Not in space*, if there is no role, invitation or ban |

## Options that lost

- *Withdrawing all, and casting the others again,* needs no change of the ledger. But it is up to five actions, and a lost
  connection between them loses approvals just as silently.
- *Naming the vote by its place in the list* is shorter than a hash, but another officer's vote can move it on the way.
- *Calling a withdrawal done when its vote is gone,* as the withdrawal of all is. The officer would read "Saved" of a payment
  that the others had just carried. It is refused, and the page says "Too late".
- *Putting every invitation among the listings* would need no new sort. But a listing and a role exclude each other in every
  rule and price. The new entry takes under ten bytes, within the 64 that an invitation is charged.
- *Checking in the page* that somebody is in the space: before sort 20 no client could know, and afterwards it would be a race.

The upgrade's one pass over the accounts lists the invitations that are open then. It opens a tree only for a guest, or for a
member of over eight spaces. Before the vote, the page and the command say that the list lacks those invitations, and the button says how many votes it takes back.

`InvoicesTest`, `RandomSpacesTest` and `ListsTest` hold the rules, and `invoice.test.ts` and `closed.test.ts` the page and the command.
