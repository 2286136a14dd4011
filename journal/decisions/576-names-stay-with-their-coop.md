# 576. Members' names stay with their co-op

**The problem.** Version 1 founded a network from one `members.csv` in the shared folder, and wrote every name beside its account into `founded/accounts.csv`,
which newcomers copied. The ledger is public, so any operator could look up anybody's wage. A sheet called `Members.csv` was passed over, with exit 0.

| Option | |
|---|---|
| Write only a co-op's own names | Needed, but not enough: the shared sheet has names beside codes, and a code is the account's key |
| Share a hash of each name | Names can be guessed |
| Share labels made of the keys, sorted by label | Chosen. It adds nothing to what the ledger shows. The register's own order, alphabetical or by age, would have told who is who |
| Sign each contribution | Not needed. As with descriptors, each co-op checks its own part, and all compare the hash of the whole |

A single sheet for all co-ops still founds a network, since scripts do that. By then its names are shared already, so the command can only say so.
A file that looks like a sheet and would not be read now stops the founding, which cannot be done again.

**Not hidden:** an opening balance, or a post's text, may still tell who somebody is.

**Of the same kind.** Descriptors, receipts, evidence and statements were written with the mode of a secret, so no other user of a shared folder could read them. They now follow the umask.
