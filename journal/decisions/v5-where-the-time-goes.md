# Where the time goes, with a third down

## The first table

**The questions,** written before the run. [The last runs](v4-where-the-time-goes.md) froze for 7 s at the kill of 99 nodes, and for 9 s at their return. Neither the simulator nor one starved real node among played peers has shown
either freeze, the second has no proved cause, and those runs' probes were not kept.

1. Which nodes hold up the rounds in each freeze, and what do their threads do meanwhile? Do they have a starting neighbour, and do they serve pulls?
2. Has the work on memory and on the crawl changed either freeze?

The slowest of 201 machines decides both, so fewer cannot answer. The layout is that of the last runs. There is one run of `crashes.json`, without its quiet end and its final check.

## The second table

**The questions,** written before the run. The hosts of the first run were kind, and nothing froze. So now fifteen machines also run a program that takes all their cores in slices of 9 to 27 ms, until a thread gets 0.53 to 0.38 of a core,
as in the worst tenth of version 4's runs.

1. Does that bring the freezes back, with the old code?
2. What is left of them with the first changes, which have run only in the simulator and as single nodes?

## The third table

**The questions,** written before the run. Voting only has been rebuilt, the old collector is back, and a change of epoch loses no events. The simulator has again missed what the real machines showed.

1. With the same fifteen machines throttled, does the kill still freeze receipts, and what is the p99 of the whole of `crashes.json`?
2. What are the waits with liars, and with ten million members? Do the final checks pass?
