# k-32: before the move, a change of keys was forecast to keep the rent that it ended

Found by reading. The changelog said that forecasts follow rules that are not yet in force.

**How it shows.** A member of a network in version 1 uses the new page or `--dry-run` to replace a key. The forecast says that her monthly payments go on, or are held. Version 1 ends them.

**Cause.** Forecasts run the ledger's present rule, and the clients do not hold version 1's.

**Fix.** In version 1, both libraries forecast that a mandate ends with its key.

**Still open.** Votes are counted as after the move. A guardian who has changed keys is told that the vote counts, and the ledger then refuses it. An officer is told that a vote to recover a treasury locks it, which
it does not yet. Mending those would take a second copy of version 1's rule in each library.

A run's rows can have no references in version 1, whose nodes cannot decode them. The page refuses such a sheet, and the command says that it leaves them out.

**Tests.** `Version1ForecastTest`, whose case of the guardian is expected to fail, and `web/test/old-forecast.test.ts`.
