# A stranger's rent stood among a landlord's arrears

A monthly payment needs no consent of its recipient. On four real nodes one member with no money set up sixteen, of 2^60 each, to a housing co-op. They stood among its arrears, and spoilt the sum.
Collecting from all ended with their bounces. So one member could burden another with claims.

Each bounce also drew on the landlord's `failures`, of which some 8,000 fit. Enough strangers could shut a landlord out, and so could sixteen repeats of a collection with 500 honest bounces.
A collection that fails because of its payer now costs only the `business` allowance, as one that succeeds does. The price is that a landlord can put more bounces on a tenant's statement, until the tenant cancels.

The options for consent were reasoned, and only the last was built.

| Option | Against it |
|---|---|
| An action by which the landlord accepts each new mandate | Version 1's programs accept nothing |
| Mandates that have never paid are listed apart | So is an honest tenant whose first month bounces, and a stranger gets in by paying one cent |
| The recipient can end a mandate | The stranger grants it again |
| New mandates, and their written months, lie in sorts of their own | Accepting must then move up to 1,920 entries in one action |
| **The landlord's first collection accepts the payer, and "collect all" takes only those who are accepted** | A landlord who takes all new ones unseen accepts the stranger too |

The ledger keeps one more list, of accepted tenants. An entry goes when its tenant has no mandate and owes no month, so their room covers it. No verdict changes, and version 1's programs, which name their tenants, accept them by that.
The libraries count only those tenants' rents as owed, and the command and the page show the others apart.

The test that was expected to fail asked for an empty list of mandates. It now asks for an empty list of accepted tenants, whatever the stranger does. `ClaimCommandsTest` checks the arrears, their file and the collection.

**Left:** a landlord cannot dismiss an accepted tenant who never cancels, and still downloads strangers' mandates with the list.
