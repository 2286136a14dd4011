# A removed device read a closed space's later posts

Whoever posts keeps the present key epoch if it lists exactly the members' devices. That assumes that only listed devices know its secret. Reading the code gave two ways in which others did:

1. A phone is added, is granted all that the old one can read, and is removed before anybody posts. The epoch lists the right devices again, and the phone has its secret.
2. A thief posts a copy of an older epoch, from before the stolen phone was added. Its signature is an honest member's, and the thief was granted its secret.

No lying node is needed, since an honest one shows posts to a key until the delay of its removal has passed. In `ClosedSpacesTest` the first phone read the next post, and the copy was used.

| Option | Against it |
|---|---|
| Whoever posts looks for grants since the epoch began | Up to 32 more reads in turn for each post, and a thief who moderates can erase the grant |
| Whoever removes a key begins an epoch | Guardians remove keys too, and may not be in the space |
| Begin an epoch before each hand-over | It can take 0.7 MB, and the hand-over would fail with it |
| The ledger ends the epochs of all of an account's spaces when its keys change | A change of keys would cost as much as the account has spaces, and a delay ends with no action |
| **A grant of the present epoch is sent as a key epoch, and an epoch is signed for its turn** | The next post after a hand-over begins an epoch, as it had to for the new key anyway |

The ledger did not change. The grant and the epoch's end are one action, so no crash comes between them.

## Left, and found only by reading

Whoever posts must fetch the newest key epoch and its groups. If a vote has let those go and nobody has kept them, nobody can post in that space again. Counting them as absent would mend that,
but in a passing outage it would call posts garbled, and let a hand-over skip secrets. Only the renewal should count them so.
