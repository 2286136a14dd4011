# k-32: before the move, a change of keys was forecast to keep the rent that it ended

Found by reading. The changelog said that forecasts follow rules that are not yet in force.

**How it shows.** A member of a network in version 1 uses the new page or `--dry-run` to replace a key. The forecast says that her monthly payments go on, or are held. Version 1 ends them.

**Cause.** Forecasts run the ledger's present rule, and the clients do not hold version 1's.

**Fix.** In version 1, both libraries forecast that a mandate ends with its key, and that only a halt locks a treasury. A guardian or an officer who has changed keys has no vote, except to withdraw or to replace a board without a quorum, and is not counted towards a majority.

A second spelling is another mandate, a trustee can be named with any key, a treasury's approvals end with a change of its keys, and its recovery is never late. That had been put off as needing a second copy of version 1's rules. It took one small class, and two functions in TypeScript.

`OldForecastsTest` now holds seeded forecasts against version 1's own rules. It found two differences that reading had missed: a treasury that is itself an officer is locked only by a halt, and a former guardian is not counted when a pause is kept. Once, 47,685 of its cases were also given to the TypeScript library, which agreed with Java on all.

A run's rows can have no references in version 1, whose nodes cannot decode them. The page refuses such a sheet, and the command says that it leaves them out.

**Tests.** `OldForecastsTest`, seen to fail, `Version1ForecastTest` and `web/test/old-forecast.test.ts`. The cases of the guardians and the lock were seen to fail in both.
