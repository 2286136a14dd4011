# 920: A verdict for every known bug

This covers what was known to be wrong at `320b110c`, and what testers have found since. An id with a name is a tester's find. A *k* number was gathered by reading the journal and the manual.
The [index](README.md#bugs-of-version-2) has the entries. Those that change a block's outcomes are mended from version 3.

| Verdict | Ids |
|---|---|
| Mended | fulldisk-1, storage-1 to 6, order-1, review-1, shards-1, history-1 and 2, operate-1 to 3, rules-1 to 10, user-1 and 2, outside-1 to 9, clients-1 to 11 (there is no clients-8), page-1 to 4, door-1 and 2, promises-2, core2-2, core3-3 and 4, clients2-1 to 10, clients3-1 to 6, operate2-2 and 3, operate3-1, 3 and 4, upgrade-1, model-1, 2 and 5, attack1-1 and 2, attack2-1 to 3, attack3-1 and 2. k-8, 12, 14, 19, 22, 25, 35, 37, 40, 43, 44, 45, 46, 52, 59, 69, 79 |
| Mended in part | core2-1, core3-1 and 2, operate2-1, operate3-2. k-1, 5, 16, 17, 32, 38, 56, 93, 103, 106 |
| No bug any more, by reading: an earlier commit has the mend | k-36, 49, 62, 65 |
| No bug: nothing is paid twice or called paid, and the manual says what is owed | k-6, 21, 33, 34 |
| No fix found, by the argument in its entry. Nothing was built | promises-1. k-3, 18, 20, 24, 26, 29, 30, 57, 61, 74, 80 |
| Inherent: a node that keeps diverging must stop, and old keys can always sign | k-67, 77 |
| Open. Its entry has a cause or a design, but no fix was tried | model-3, 4 and 6, promises-3. k-2, 4, 7, 9, 10, 11, 28, 39, 42, 51, 58, 60, 64, 66, 71, 72, 73, 75, 76, 78, 81, 82, 83, 87, 96, 101 |
| Figures of speed or size, which were not measured again | k-55, 97, 98, 100, 102, 105 |
| No time: not examined | k-13, 15, 23, 27, 31, 41, 47, 48, 50, 53, 54, 63, 68, 70, 84, 85, 86, 88, 89, 90, 91, 92, 94, 95, 99, 104 |

Most that were not examined stand under [Limits](../docs/GUARANTEES.md#limits). Among them are an equal transfer from a second folder (k-23), a mirror's first balance after a rescue (k-27), a filtered feed that omits entries (k-31), `--out` replacing any file but a key (k-15), and the slow return of 99 killed nodes (k-41).
The browser test of news covers k-36, and `LostSnapshotTest` k-65.

**Without an expected failure** are most of the last row, k-10, 39, 42, 71, 72, 82, 83 and 87, and what is left of storage-1 (a ledger's disk that hangs alone), operate3-3 (a key that is made while its node is stopped), attack3-2 (a disk that is cloned after that command), core2-1, core3-1, core3-2, operate3-2, k-38, k-56 and k-106. So k-104, which is that very gap, stays open.
The failing seeds that were traced have their causes mended, but the 50,000 fresh seeds have not run (k-103).

**The model of debts does not agree on 10,000 fresh seeds.** In seed 1003398, "an ended mandate leaves another sum owed". A rent had been cancelled twice in one month under one name, with a full quota. Whether the ledger or the model is wrong was not examined, and other seeds may fail too.

**Two planted bugs were no longer caught** after the fixes. `unread-part-overwritten` now meets a second guard, so it takes out both. `wishes-out-of-turn` depends on the millisecond at which a wish arrives, and `InsistentLiarTest` passed with it; why was not traced. That test is unchanged, and a new case of `TempoTest` catches the bug.
A second reader calls the first of those weaker: without its first guard alone, a repair that partly succeeds could overwrite a part, and that test would not notice.
