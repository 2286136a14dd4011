# Four wrong answers that stay open

Models found each while they tried version 4. Each has a test that is expected to fail.

## n-4: by hand and by link at once

One device pays by hand while another pays the same by its link. Both pay if either has signed another action that is still open. `NamedPaymentsTest` shows it.

The ledger gets the same two actions as if the member had seen the first and meant a second, so no rule on today's actions can mend it. Two ways without a new action were thought through, and neither was built:

| Option | Against it |
|---|---|
| Both devices sign with the account's lowest free number, which is a true compare-and-set | That is just the number of an action that was signed to be sent later, or is on its way. It may also lie below a fence |
| The outbox first finishes all its open actions | It does not know those that were only signed, and a later action can still overtake the payment |

What would mend it is a transfer that names the last payment to that payee which its signer has seen, and a sealed twin of it. Older clients could not read the statements of anybody who was paid so.

## n-6: a row counts for a later link

A row that pays last week's bill, after this week's link on the same terms was made, makes that link count as paid. `NamedDebtsTest` shows it.

No fix is possible for rows as they are. A row that was meant for this week's link has the same bytes at the same time, and that link must then be refused. Of the two errors this is the one that the payer sees, and
`--again` pays the link all the same. A row would need a field for the link's date, which sheets do not have. The command still dates a link by its own clock, since it asks no node.

## n-108: a program's own batch repeats a request of version 1

`Version1NetworksTest` shows it. Version 1 left no record of those transfers, and nodes do not hold its blocks, so the ledger can only refuse all rows with a reference or none. The libraries search the statement. [The earlier entry](v4-a-row-after-version-1.md)
has the options, and no other was found.

## n-109: a seller does not see a refund that ended under version 3

`Version3NetworksTest` shows it. The ledger still limits the total. A fix is possible, and was not begun: a mend that copies those records to the seller's tree, a few in each block, or when a refund of that invoice is next asked for.
