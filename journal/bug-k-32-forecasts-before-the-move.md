# k-32: before the move, a change of keys was forecast to keep the rent that it ended

Found by reading. The changelog said that forecasts follow rules that are not yet in force.

**How it shows.** A member of a network in version 1 uses the new page or `--dry-run` to replace a key. The forecast says that her monthly payments go on, or are held. Version 1 ends them.

**Cause.** Forecasts run the ledger's present rule, and the clients do not hold version 1's.

**Fix.** In version 1, both libraries forecast that a mandate ends with its key, and that only a halt locks a treasury. A guardian or an officer who has changed keys has no vote, except to withdraw or to replace a board without a quorum, and is not counted towards a majority. These rules were read from version 1's code, and not run against it.

**Still open.** Lesser rules are still those from after the move: whether a second spelling is another mandate, which key may be appointed, which of a treasury's approvals outlive a change of keys, and whether a late recovery is refused. Mending all would take a second copy of version 1's rules in each library.

A run's rows can have no references in version 1, whose nodes cannot decode them. The page refuses such a sheet, and the command says that it leaves them out.

**Tests.** `Version1ForecastTest`, whose case of the second spelling is expected to fail, and `web/test/old-forecast.test.ts`. The cases of the guardians and the lock were seen to fail in both.
