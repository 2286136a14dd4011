# A payment by hand and a link, at once

**The problem.** A transfer names no link and leaves no record, so only the statement shows that both were paid. The page and the command searched it, and
[a race remained](../decisions/v4-the-page-asks.md). It was taken for inherent, since the repeat is the same bytes as a second payment that is meant.

**Cause.** There were two.

- The search came first, and the action's number was read afterwards. A payment that landed in between was missed by the search, and then stepped over by the number.
- The page looked again only for a link. A dialog for a payment by hand could stay open for an hour while the link was paid.

**Fix.** The ledger already has a compare-and-set for each account: a number is used once. So the number now comes from a reading of the account that is no later
than the search. A payment that the search has missed took that same number, and only one of the two is applied. The other is proved never to have happened, and
its repeat finds the first on the statement. The page looks again for both kinds, but only if the reading that gives the number shows a new line.
So an ordinary payment costs no further round trip, which is what had [stopped this before](../decisions/v4-the-page-asks.md). The command saves one.

| Other option | Against it |
|---|---|
| A record for each transfer with a reference | 24 bytes for ever on the main path. And most references are sealed, so the ledger cannot compare them |
| A link's payment names the last line that its payer saw | Any incoming payment would refuse it, and it does not stop the transfer that comes second |
| Always sign with the ledger's next number | A device would displace its own waiting action, or one that it had signed to send later |

**What is left** is a limit. A device that has signed another action which is not applied takes a higher number, and so does not collide. A program that does not search
is not stopped either. The ledger cannot refuse these: it sees a transfer that names nothing, as it would if the member had been shown the first payment and meant a second.
A new kind of transfer could say what its signer had seen. That would cover the first case, at the price of a second form of the commonest action, and of its sealed twin.

**Cost.** Any other action of the account that lands during the search now displaces the payment, which must be repeated. Before, the window began after the search.

## Tests

`TwoDevicesTest` and `once.test.ts` land the other payment before each request of the command or the page in turn, in both directions, on real nodes.
`NamedDebtsTest.aTransferNamesNoLinkSoNeitherStopsTheOther` holds the limit.
