# operate5-2 and 3: Rows of a resumed run had no position or receipt

**Found by** a tester of the operator's tools, on real nodes. After a node got a new disk, 256 rows of 600 had no position in `results.csv`, and `commons receipt` had none for them. For a run that version 1 had begun it gave nothing, or the whole batch with the others' wages.

**Cause.** Both commands asked by a row's id. A node indexes those only for blocks that it has run lately, and the id of version 1's row lacks the sheet's reference.

**Fix.** `commons receipt` asks by position, at any age, so the manual's hour is gone. A batch that no node finds by its id is placed by the payer's statement, as skipped rows already were.

**Test.** `LateRepeatTest`, seen to fail. Only the tester's script covers the run of version 1.
