# A pay run is a range of numbers

**The problem.** A treasurer's run can die at any instant, with thousands of rows in flight and no receipt for them. Repeating it must
pay nobody twice, and must not stop because the funds that it has already spent are gone.

**Options.** Only the last was built, so there are no figures for the others.

- Note each row once its receipt is in. A row that was paid and not yet noted is paid again.
- Sync each signed action before sending it. Safe, but safety then hangs on a large file that is being written when the kill comes.
- Before anything is sent, sync one small plan: the account, a hash of the rows, a range of action numbers and an expiry. Signing is
  deterministic, so a row is always the same action, and the ledger uses a number once. The file of receipts is then only a cache.

Three things follow. Rows take their numbers downward, so the first to be applied puts the account's next free number above the whole
run, and another device that signs meanwhile does not take a row's. A rerun counts against the balance only rows whose numbers the
same proved reading shows to be free. And the plan is kept under the file's name and compared by its rows, so that an edited or a
renamed file is refused instead of paid.

**Measured.** `lab/pay-run`, once: four nodes on loopback, on a shared machine of 32 cores at a load of about 67.

| | |
|---|---|
| enrolling 100,000 members from a file | 30.7 s |
| first `kill -9` | 20,017 lines of receipts; 21,691 rows paid |
| second `kill -9` | 51,056 lines, two of them torn; 58,889 rows paid |
| the rest, with its node killed on the way | 15.0 s |
| members who hold exactly their row's amount | 100,000 of 100,000 |

At the second kill, over 7,800 rows were paid without a receipt on disk: the first option would have paid those twice. Two million
rows were not tried. The command signs on one thread, and writes a whole receipt for each row.

**What it does not do.** A rerun from another folder has no plan, and pays again. A rerun after the nodes have dropped the receipts
pays nobody twice, but reports the rows that were in flight as unknown; that path has no test.
