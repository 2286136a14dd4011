# 920: A verdict for every known bug

This covers what was known to be wrong at `320b110c`, and what testers have found since. An id with a name is a tester's find. A *k* number was gathered by reading the journal and the manual.
The [index](README.md#bugs-of-version-2) has the entries. Those that change a block's outcomes are mended from version 3.

| Verdict | Ids |
|---|---|
| Mended | fulldisk-1, storage-1 to 7, order-1, review-1, shards-1 and 2, archive-1, history-1 and 2, operate-1 to 3, rules-1 to 10, user-1 and 2, outside-1 to 9, clients-1 to 11 (there is no clients-8), page-1 to 4, door-1 and 2, promises-2 and 3, core2-2, core3-3 and 4, core4-1 to 3, clients2-1 to 10, clients3-1 to 6, clients4-1 to 5, operate2-2 and 3, operate3-1 to 4, operate4-1 to 4, upgrade-1, model-1 to 7, attack1-1 and 2, attack2-1 to 3, attack3-1, attack4-1, attack5-3 to 5. k-4, 7, 8, 12, 14, 15, 19, 22, 25, 27, 28, 35, 37, 40, 43, 44, 45, 46, 50, 52, 54, 59, 69, 71, 79, 96, 101 |
| Mended as far as is possible, by the argument in its entry | core3-2. k-1, 2, 23, 31, 66, 73 |
| Mended in part | core2-1, core3-1, operate2-1, operate4-5 (a pause of 10 s stays), storage-8, attack3-2, attack5-1. k-5 (a century in place of ten years), 9, 10, 11, 16, 17, 18, 26, 32, 38, 42, 56, 58, 60, 70, 75, 78, 81, 86, 93, 103, 106 |
| No bug any more, by reading: an earlier commit has the mend | k-36, 49, 62, 65 |
| No bug: nothing is paid twice or called paid, and the manual says what is owed | k-6, 21, 33, 34 |
| No fix is possible, by the argument in its entry | k-20, 29, 30, 39, 67, 68, 72, 74, 77 |
| A fix was built, and is not in the product | promises-1 and k-24 (it doubles the wait), k-3 (it only narrows the gap), k-63 (it failed on real nodes), k-76 (it breaks `up --days-ahead`) |
| Open. Its entry has a cause or a design, but no fix was tried | attack5-2, and two faults of version 1's spellings of a rent. k-48, 51, 57, 61, 64, 80, 82, 83, 87, 92, 94, 95 |
| Figures of speed or size, which were not measured again | k-55, 97, 98, 100, 102, 105 |
| Not reproduced: [six runs](bug-k-71-a-third-could-spend.md) with a whole machine each held the peak. `phones.json` was not run | k-99 |
| No time: not examined, or only in the simulator | k-13, 41, 47, 53, 84, 85, 88, 89, 90, 91, 104 |

Most that were not examined stand under [Limits](../docs/GUARANTEES.md#limits). The browser test of news covers k-36, and `LostSnapshotTest` k-65.

The finds attack5 came from attacks on fixes, and are told in the entries of those: attack3-2 (5-1 and 5-2), k-2 (5-3), k-9 (5-4) and operate4-5 (5-5).

**Without an expected failure** are most of the last row, k-57, 61, 72, 82, 87 and 94, attack5-2, the three seeds below, and parts of operate2-1, load-15 and k-2, 10, 11, 17, 18, 38, 42, 56, 58, 70, 81, 86, 92, 93, 95 and 106. So k-104, which is that very gap, stays open.

**Fresh seeds.** Of 1,300 since the fixes began, 9200490 fails: a node's shards come 3 s after the limit, and why was not traced. 110 fresh disasters passed. The 50,000 and the 2,000 have not run (k-103).

**The model of debts** agreed on 10,000 fresh seeds at `830c7499`. Of 5,000 later ones, two disagree. In 3003712 a request is paid after an equal row's mark was dropped. In 3001593 an invoice from version 2 inherits an old refund, so its own is refused.

**Tests that a second reader calls looser than they should be.** The model lets a dropped request be paid again after 400 days, and excuses *unseen name* too widely. The simulator's twin can halt in place of forking. `BeyondAThirdTest` lost k-4's case with an empty disk.

**A planted bug,** `wishes-out-of-turn`, depends on the millisecond at which a wish arrives, and `InsistentLiarTest` passed with it after the fixes; why was not traced. That test is unchanged, and a new case of `TempoTest` catches the bug.
