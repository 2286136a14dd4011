# clients3-2: A register's summary rows still became members

**Found by** a tester who attacked the fix of [user-2](bug-user-2-a-total-became-a-member.md), on real nodes. A steward paid up to twice the balances.

**Cause.** That fix knew a total only as the very last row, and only if its sum was right.

**Fix.** Both readers also refuse a sum that only a footer follows, a first row that is the sum of the rest, a row with a name and a cell that says just "Total", and any row below the last total.
In a register any text could be a name, so an average that stands alone cannot be told from a member.

**Tests.** The shared cases from "a sum above a footer" to "subtotals".
