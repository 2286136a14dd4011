# clients-2: Two names stopped a mirror

**Found by** a model that tested the clients on real nodes, in 3 of 3 runs. Any member proposes two schedules, "Swap" with U+FFFD and with U+0000. The mirror of each payer then failed every two seconds, and lost its other reads and its webhook's
progress each time. `mirror.time` went on, so the guide's alert stayed quiet.

**Causes.** U+0000 is stored as U+FFFD, and the name is in the key of `schedules`, `escrows` and `rent_offers`. One refused row failed the transaction of all. And the time said only how far the feed was.

**Fixes.**
- Names in keys are escaped so that they stay apart. To drop the keys would have meant making the tables anew in SQLite, under the co-ops' own views.
- Each refresh with members' texts or dates is written behind a savepoint. One that is refused stays in `pending`, and is tried every ten seconds. `--once` writes all else, and then fails.
- `mirror.time` stands still while a refresh is refused, while the nodes do not give claims, debts or schedules, and after a failed transaction until the accounts that were pending are written.

Accounts' rows are still written in bulk. They hold only numbers, and their writer keeps marks in memory that a savepoint would not take back.

**Cost.** Two more statements for each such refresh. It was not measured.

**Tests.** `MirrorRowsTest.namesThatDiffer…`, and `aRowThatSqliteRefuses…` with its twin for PostgreSQL. All three failed before.
