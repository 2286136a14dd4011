# A space's hash confirms a guess at its members

Every member may read a space's record, for its name. The record has the hash of the space's tree, which held only account numbers and roles, and the numbers of members and admins.
On real nodes, an outsider found a closed space's only member by hashing twenty guesses. A board of five in a co-op of a hundred would take some 400 million.

| Option | Against it |
|---|---|
| Show the record only to those in the space | Nobody could find a space, and a neighbour's proof has its hash all the same |
| A salt in each page | It costs every tree, and each page's format changes |
| **One entry in the tree, with the id of the action that made the space** | Whoever was once in the space, or invited, can have kept it |

At first only closed spaces had that entry, since founded spaces and version 1's were made by no action.

## All spaces by invitation

| Where the secret comes from | Against it |
|---|---|
| The hash of all accounts, as for accounts' first salts | Keys are on the cards. If all founders start with nothing, the roles are the only unknown, so the guess confirms itself. And version 1 showed every account to anybody |
| A random number at the founding | Every founder must get the same genesis from the shared folder |
| **That hash, with the signatures in the founders' codes; and each change stirs in its action's id** | One more touch for a join, an invitation or a role in such a space |

The signatures are in the shared folder and never on the ledger. Accounts' first salts had the same weakness, and now come from the same secret.
Stirring also ends what a former member knew, at the next change. Until then they know the members anyway, as does whoever read version 1's last state.

Open spaces have no salt, so the peak's joins read one record more and touch nothing more. `SpaceSaltsTest` and `PrivateDoorTest` hold it.
