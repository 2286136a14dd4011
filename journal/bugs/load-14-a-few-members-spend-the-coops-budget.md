# load-14: a few members could spend their co-op's whole budget

The documents listed it as a limit. Read against P7, it is a bug.

**How it showed.** Five members who founded spaces, or scattered their numbers, filled a small co-op's memory. Nobody else in it could then join a space or grant a rent, until a vote raised the budget.
Four with credits could spend its allowance for business, and sixteen that for posts.

**Cause.** Any account may be the treasury, so each may take a large part of its co-op's limits, and nothing was kept for the rest.

**Fix.** The last eighth of each of a co-op's limits is only for its modest accounts: those that hold at most 2 KiB of memory, or have used less than 128 KiB of the allowance. The others' overdraft ends half way into that eighth.
The alert for quotas comes at 85%, and not at 90.

**Tests.** Five cases of `CrowdedOutMembersTest`, each seen to fail first. `ShippedQuotasTest` now holds the workloads' memory, business and history to seven eighths.

**Cost.** A rule of the ledger has changed. A treasury, or another busy account, is refused an eighth sooner. It is no cure for a steward, or for dozens of members: that is [load-15](load-15-a-steward-spends-the-coops-budget.md).
