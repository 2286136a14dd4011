# 640: A request that was paid under version 1

Version 1 paid a request's link by a plain transfer, so version 2's ledger has no mark of it ([555](../decisions/555-what-has-a-name-happens-once.md)). After the move, the same link was paid a second time:

| From | What happened |
|---|---|
| The folder or browser that had paid it | Refused, or asked: it remembers the transfer |
| Another folder, or either library's outbox | Paid, without a word. On version 1's fixtures, the payee had 25 credits more |
| The page on another device | A warning within 35 days and 1,000 lines, and nothing after that |

| Option | Against it |
|---|---|
| Fill the marks from history at the move | Nodes do not hold old blocks, and a transfer does not say that it paid a request |
| The ledger refuses all that is dated before the move | Version 1's links have no date, so every unpaid one fails, and so does each that an old till makes later. Members would pay them by transfers, which nothing binds |
| **The outboxes and the page search the proved statement** | A link without a date reads the whole statement. A program that signs for itself must search too |

The search runs only on a network that began in version 1, for a request that was not made over a day after the move. If no node gives the statement, the outboxes sign nothing, and the page says that it cannot tell.
A request that passes goes to the ledger as a request, so two devices that race still pay once. Before the move they can both pay, as in version 1.
