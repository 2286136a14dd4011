# Room on the disks

**The problem.** Allowances refill for ever and posts were never pruned, so one steward with recruits could add 500 GB a month to every node
([390](390-an-hour-of-attacks.md)). `AbuseTest.aStewardAndItsRecruitsCannotFillTheDiskWithPosts` shows it in the small. Archives make it worse before they make it better:
once nodes may drop only what is attested, blocks too pile up when the archives stop.

**Options.**

| | |
|---|---|
| A lower refill | No refill that carries normal load (57 GB of posts a day) fits a disk. |
| Each node refuses posts when its own disk is short | A lying node orders them all the same, and nodes would differ. |
| One count for the whole network | One co-op could use it up, and stop everybody's posts. |
| One count for each co-op, with posts stopping at a third of it | One member's payments, which may be 256 MB at once, would stop a small co-op's posts. |
| **Two counts for each co-op, posts and the rest** | Chosen. |

**Giving room back.** To take off exactly what an attestation releases, the state would need each co-op's bytes in every stretch of blocks. Instead it keeps one tally: the totals at one moment,
which come off once all before that moment is released. That is four numbers a co-op, and errs by at most two rounds of attestations, on the safe side.
A loop over the co-ops runs only when the required number of archives have passed the tally, so a single archive cannot cause one.

**The sizes** come from the disk: 500 GB, less 50 of founding posts and 20 of recent history, with room for compaction. `ShippedQuotasTest` holds the sum under 360 GB,
holds every workload inside them with no archive at all, and holds posts to running out at least three times as soon as payments in every co-op.
