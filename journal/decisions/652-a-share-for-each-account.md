# One quota for the state, and a share for each account

In an average housing co-op 1,813 of 6,662 tenants could not set up their rent, and a steward could leave its members no room at all ([load-15](../bugs/load-15-a-steward-spends-the-coops-budget.md)).

| Option | Against it |
|---|---|
| Two quotas, for memory and for disk | Version 1's proposals and receipts hold a `Budget`, so it would need two forms. Operators would have two numbers to vote |
| One, with a byte of memory at 8 | All budgets spent on memory would take 4.2 GB with 2 million members |
| One, at 32 | All spent on disk would take 96 GB |
| **One, at 16** | 3.3 GB or 53 GB. With 10 million members, 14 GB or 225 GB: more than a node has, if every co-op did it |

It keeps the name `memory`, which options, JSON and metrics use.

An account's price now includes 12 KiB that only it can use. That had been rejected while it would have doubled the heap; now it is only booked. It replaces the last eighth that was kept for modest accounts.

A sixteenth of a small budget holds 22,000 runs. A half for any account would let two members fill it. So an account may hold a sixteenth, or as much as it leaves free. Five hostile members can still fill it, where it took fourteen.

`AccountMemoryTest` pays 100,000 invoices as runs, on the budget of a co-op of 40.
