# known-4: `long-run.json` gave up 551,000 actions at full size

Open. Known from the project's own runs, and listed by a review.

**How it showed.** On a crowded machine, nearly all while the busiest node was down. The runner was then ended for lack of memory, so its checks never ran. It has not been run at full size since.

**The likely cause.** That node is the first for 29% of the members. The runner's `fixed` client calls every copy but the first a repeat, and a swamped node refuses every repeat. Our libraries no longer do
that (load-3, door-8), and nodes no longer drop what waits (door-8) or lose it with a connection (load-1). But a client that does is still shut out for as long as the overload lasts.

**What is left.** A node could take a share of repeats from each co-op, if that can be had without carrying most actions twice. The runner needs a bound on its open calls, and a check that the archives keep up.

**Test.** `OneCoopsFloodTest`, expected to fail, shows the likely cause. The run itself is too long for a test.
