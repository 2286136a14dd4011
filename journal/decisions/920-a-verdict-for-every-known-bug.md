# 920: A verdict for every known bug

This covers what was known to be wrong at `320b110c`, and what testers have found since. An id with a name is a tester's find. A *k* number was gathered by reading the journal and the manual.
The [index](../bugs/README.md) has the entries. Those that change a block's outcomes are mended from version 3.

| Verdict | Ids |
|---|---|
| Mended | fulldisk-1, storage-1 to 8, order-1, review-1, shards-1 and 2, archive-1, history-1 and 2, operate-1 to 3, rules-1 to 10, user-1 and 2, outside-1 to 9, clients-1 to 11 (there is no clients-8), page-1 to 4, door-1 and 2, promises-2 and 3, core2-2, core3-3 and 4, core4-1 to 3, core5-1 to 3, clients2-1 to 10, clients3-1 to 6, clients4-1 to 5, clients5-1 to 7, operate2-2 and 3, operate3-1, 2 and 4, operate4-1 to 4, operate5-1 to 4, upgrade-1, model-1 to 7, version 1's spellings of a rent, an unnoticed hang-up, attack1-1 and 2, attack2-1 to 3, attack3-1, attack4-1, attack5-3 to 5, attack6-1 to 7, attack7-2 to 4, attack8-1, attack9-1 and 2, clients6-1 and 4 to 6, core6-2 and 3, operate6-1. k-4, 7, 8, 12, 14, 15, 19, 22, 25, 27, 28, 32, 35, 37, 40, 43, 44, 45, 46, 50, 52, 54, 57, 59, 69, 71, 79, 91, 96, 101 |
| Mended as far as is possible, by the argument in its entry | core3-2. k-1, 2, 3, 18, 23, 31, 66, 73 |
| Mended in part | core2-1, core3-1, operate2-1, operate3-3 (the wait is [short](v4-an-operator-mends-its-own-seat.md), and attack5-1 is gone), operate4-5 (a pause of 10 s stays), model-8, attack3-2, attack5-2, clients6-2, clients6-3 (the refusal is now true, but a treasury still cannot pay an invoice to anybody, and the manual promises less), core6-1 (only for treasuries), disasters-1. k-5 (a century in place of ten years), 9, 10, 11, 16, 17, 26, 38, 42, 56, 58, 60, 64, 70, 75, 76, 78, 81, 82, 83, 85, 86, 87, 88, 89, 90, 92, 93, 94, 103, 106 |
| No bug any more, by reading: an earlier commit has the mend | k-36, 49, 62, 65 |
| No bug: nothing is paid twice or called paid, and the manual says what is owed | k-6, 21, 33, 34 |
| No fix is possible, by the argument in its entry | k-13 ([680](680-every-key-is-a-file.md)), 20, 29, 30, 39, 67, 68, 72, 74, 77 |
| A fix was built, and is not in the product | promises-1 and k-24 (it doubles the wait), k-48 (it slows recovery, and leaves 19 s), k-63 (four designs failed on real nodes), k-53 (five overloads of six were worse), k-84 (rivals passed its screen) |
| Open. Its entry has a cause or a design, but no fix was tried | k-41, 51, 61, 80, 95 |
| Figures of speed or size, which were not measured again | k-55, 97, 98, 100, 102, 105 |
| Not reproduced: [six runs](../bugs/bug-k-71-a-third-could-spend.md) with a whole machine each held the peak. `phones.json` was not run | k-99 |
| No time | attack11-1 to 4, [attack13-1](../bugs/bug-core6-1-a-checked-payment-missed-its-invoice.md). k-47, 104 |

The browser test of news covers k-36, and `LostSnapshotTest` k-65. The finds whose names begin with *attack* came from attacks on fixes, and most are told in the entries of those.

**Without an expected failure** are k-72, what is left of attack5-2, and parts of operate2-1, known-6, load-15 and k-10, 38, 42, 56, 70, 87, 89, 92, 94 and 106. So k-104, which is that very gap, stays open.

**Fresh seeds.** Of the first 5,027, three failed: 9200490 (mended), 10101983 (a fault of the simulator) and 10100180 (see its entry). At `35922932` another 20,000 passed, and ten of 2,000 fresh disasters [failed](../bugs/bug-disasters-1-a-copy-replaced-the-only-history.md). The replica has changed since, and the 50,000 have not run (k-103).

**Open finds against recent fixes.** On a PostgreSQL mirror that version 2 made, k-94's rewrite samples texts into the catalogue, where they outlive their erasure (attack11-1). Moving `set statistics 0` to the step for version 3 in `completeSchema` should stop that. Formulas' placeholders are still read from Apache POI's streaming writer (attack11-2), and as a date in TypeScript (attack11-3). Two sound kinds of register are now refused (attack11-4). None has an expected failure.

**The model of debts** agreed on 9,999 of 10,000 fresh seeds at `752428d1`. Seed 5002794 shows a refund that version 2 deleted (model-8).

**Tests that a second reader calls looser than they were.** Each has since got [a verdict](v4-looser-tests-and-limits.md).
- The simulator gives nodes longer after a smuggled flood, and seed 10100180 passes only by that.
- `Version1NetworksTest`'s three audits have a time limit each. `KeysBeforeTheVoteTest` lost two cases. Two cases of `ComingBackTest` keep their old times only without the 15 s of listening, and are expected to fail with it.
- Most tests of the ledger run in a network named `Demo`, and so never meet k-76's rule.
- `AbandonedEpochTest` is strict on abandoned blocks again, but one case no longer builds its periods. True blocks of version 1 are refused if lost ones cut them off, or if linking them takes over 256 answers.
- `PooledSignaturesTest.aForgeryCostsNoOtherTurnItsTime` now begins with a clean batch. By reading, it would still fail without.
- In the disasters, a node that took part in a rescue no longer stays down, and operators no longer copy a ledger to every node.
- The model of debts accepts *cannot tell* in two more cases, and no scenario shares the checking of signatures any more.

**A planted bug,** `wishes-out-of-turn`, depends on the millisecond at which a wish arrives, and `InsistentLiarTest` passed with it after the fixes; why was not traced. That test is unchanged, and a new case of `TempoTest` catches the bug.

**Not settled.** After the last fix, a check of clients' records failed one of 109 checks, under promise 21, as it had before attack7-4's fix. Its model of stalls had not been adapted to that fix, which may be why. And operate6-1's fix failed once with backups that were taken at different times, with erasures between: by reading, each seat then has another edition.
