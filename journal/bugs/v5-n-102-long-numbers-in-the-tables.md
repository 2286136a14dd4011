# n-102: Long account numbers in the mirror's tables

**Found by** a model that tried rescues. An account that is opened after one has 15 or 16 digits, and a spreadsheet rounds that.

**Mended in part.** The two views that are meant for people, `arrears` and `trial_balance`, now both have each account as text, with its check digits. `MirrorRowsTest.arrearsHaveAccountsAsText` tests that, and the upgrade's test does so in PostgreSQL.

**Open.** The tables have accounts as numbers, and `accounts.name` only for the co-op's own. `MirrorRowsTest.andSoDoLines` is expected to fail.

| Option | Why not |
|---|---|
| Make the columns text | Every query that compares one with a number would fail in PostgreSQL, and it changes no column that a view uses |
| A generated column beside each | PostgreSQL 15 stores those, so the upgrade would write all of `lines` anew, with readers waiting. Not tried |
