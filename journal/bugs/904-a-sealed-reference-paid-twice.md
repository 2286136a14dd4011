# A sealed reference could pay twice

[862](../decisions/862-sealed-references-and-plain-names.md) left it to the client to notice that a reference is a name. Whatever the client did not see was then paid as if it had no name. Reading the rules and every use of a line's reference gave these:

| The case | Before sealing | With it |
|---|---|---|
| An invoice that another has paid, that is forgiven, that lies over 1,000 lines back, or whose line no node gives | Refused | Paid again |
| A rent, invoice or refund that a lagging node hides, or that arises before the transfer is applied | Counted | Paid, and still owed |
| "Rent" paid by hand with another amount, and then collected | The collection is stopped | Collected too |
| "Rent" paid by hand, and then set up in the page | A warning | None |
| A request of version 1 that was paid by a typed transfer | Stopped | Paid again |
| An action signed elsewhere, left pending by `commons send`, and typed again | Known as a repeat | Paid again |

Requests and runs are not affected, since the ledger never held a transfer against those.

## The first two, in the ledger's rule

| Option | Against it |
|---|---|
| Do not seal by default | Whoever does seal is still exposed |
| A few bits of the name's hash in the action | Each bit helps an operator to confirm a guess |
| Refuse all sealing between two who have any rent or claim | A tenant could never seal for a landlord, and version 1's scripts that pay one would fail |
| A digest of the names, with a list of settled ones in the debtor's tree | Exact, but each settled invoice needs a second entry, and forgetting old ones touches four more debtors' trees, which nobody has fetched |
| **The transfer lists the marks of the names that its signer compared, and the ledger refuses it if it has another** | See below |

An honest client seals only a text whose mark is not in its list. If the ledger has no name outside that list, the text is no name, and a plain transfer would have done just the same. No read has to be fresh for that.

It costs a byte and 8 for each name, and two touches if the payee has ever been a creditor. A plain transfer is unchanged.
The price: while the payee keeps an ended invoice that the payer cannot see, or more than 64, the payer can seal nothing for them. The transfer is refused, and says to send it unsealed. A sealed payment's receipt also shows those marks.

## The others, in the clients

The checks now open the sealed references between the two parties. One that does not open may be called anything, so a landlord whose key cannot read a tenant's payment of this month must confirm that collection.
The outbox opens an action's own envelope before it keeps it. The check for version 1's requests is mended alike, but has no test with a sealed line.

`PostItem` finds an envelope by its offset, and missed it behind the new list. An existing test showed that.
