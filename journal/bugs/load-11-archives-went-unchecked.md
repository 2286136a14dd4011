# load-11: the runner did not look at its archives

A lead from a review: in one run an archive ended with 584 pages and the others with 3,765, and every promise was called kept.

**Cause.** The runner printed what the archives held, and compared it with nothing. Nor did it know whether P8's receipts had come from a node's own disk.

**Fix.** When the load ends, each archive must hold what the network had a minute before, or the last line says `BEHIND`. The runner then waits until all hold everything, and P8 is broken if one comes no closer for two minutes.
It counts the receipts that it fetched from blocks that no node keeps, and says `UNTESTED` if there were none.

**Tests.** `ArchiveCheckTest` and `VerdictTest.aRunWithArchivesIsGoodOnlyIfTheyKeptUpAndWereRead` plant each. The checks are new, so there is no old code for them to fail on.

**Cost.** A run with archives ends later, by the time that they need.
