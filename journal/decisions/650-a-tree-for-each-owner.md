# A tree for each owner, and what stays in the record

## The problem

All state lived in memory, under budgets that were never freed. A bakery of 40 paid 92 invoices, and then neither the 93rd nor its wages. A space could ban 512 people. Nothing led from a space to its members,
or from a landlord to its tenants.

## The tree

A Merkle B+-tree of pages of 1 KiB, one for each account, space and co-op. The prover and the verifier run the same reading code, one over the disk and one over the proof. So a proof is the pages that the reading asked for.

| Question | Chosen | Against the others |
|---|---|---|
| How does a proof hide its neighbours? | It does not. Each tree has one circle of readers, and what two parties must prove is in both trees | A salted hash for each entry makes a member's 7 bytes 55, and the keys beside an absent one would still show |
| Free page numbers | Entries of the tree itself | A bare counter of 26 bits can be run out by splitting and merging. A chain of free pages makes a snapshot fetch them one by one |
| Splitting | In the middle; but a key that ends its leaf takes only an eighth along | 10,000 members in order take 85 pages, and would take 137 |
| Forgetting a paid request | The oldest of the 33 marks from the new one on | An index by age costs a second entry, and a read that no prefetch can foresee. Two generations double the look-ups, and their horizon jumps to the present |
| Telling a run's proof from version 1's | The old table keeps one fixed record | An empty table is also version 1's state with no runs, so a node could deny any run |

## What moved, and what did not

Moved: roles beyond eight, members, moderators, bans, runs and paid requests. New: a co-op's accounts, a landlord's tenants, a guardian's wards.

The plan was to move access, mandates, wards and pages of numbers too. They stayed in memory, off the heap, at 16 times the price of disk. This was reasoned, and not built both ways:

- Whether an action may take a position depends on its number, its key and the open votes. In a tree, a replay or a wrong key would read the disk, at the door too, and take no position to be charged for.
- A treasury at the peak uses its pages of numbers for nearly every payment, so the main job would be rationed.
- A halt needs no touch now, so no flood can delay one.
- Two guardians and a rent are about 130 bytes, and a tree's root takes 36 of what would be saved.

The price: ten million members who all have them take about 1.3 GB more, and the budgets of such a federation allow more than a node holds. The way out is to stow a quiet account's board and mandates in one entry.

## What it costs

Real: `LedgerBenchmark`, 2 million members, the peak's mix, four cores of a quiet machine. Three runs each of 21bfa978 and of the trees, in turn.

| | Before | With trees |
|---|---|---|
| 40,000 a second: applying a block of 3,333, median, ms | 21, 25, 28 | 28, 30, 31 |
| Its p99 | 34, 37, 39 | 51, 51, 47 |
| All threads, µs an action | 13.2, 14.1, 15.1 | 18.4, 18.5, 19.2 |
| Bytes written an action | 845, 840, 845 | 916, 916, 916 |
| 120,000 a second: a block of 10,000, median, ms | 48, 54, 58 | 62, 74, 74 |
| Two million wages, core-seconds, second month | 22.7, 19.5, 18.6 | 21.1, 20.6, 21.0 |
| Founding, s | 9.3, 8.6, 8.9 | 24.3, 18.2, 20.9 |

So the lists of members cost a fifth of a core at the peak: 90 µs for each join or change of role, where 20 had been guessed. In a profile it is spread thin, over counting touches before the block, fetching ahead, and reading pages.
Half of the founding went to cache misses in 30,000 trees that grew side by side. Each is now built when its record is written. That took 35 core-seconds in place of 46, in one run of each on a crowded machine.
