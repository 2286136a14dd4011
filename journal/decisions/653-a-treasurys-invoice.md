# A treasury pays one invoice

It took a file, a vote by each officer, and a batch from the treasury's own key.

A statement's lines follow from an action and its outcome alone. So an approval that pays must differ in one of those from an approval that does not.

| Option | Against it |
|---|---|
| Votes grant a mandate, and the last officer's client then sends the payment | Two actions, and a killed client leaves it approved and unpaid |
| Every approval is *done*, and the outcome says whether it paid | Every reader of receipts, version 1's included, takes *done* for paid |
| **Only the one that pays is *done*. The others are *approved*** | It is the one verdict but *done* that changes the state |

An allowance names the bookkeeper's account, not a key, so it survives a change of phones. A treasury cannot add keys, and any of its keys would have shared it.

Who may ask is checked before whether the invoice is paid. The other way round, a stranger could have confirmed guesses at a treasury's suppliers and sums.
