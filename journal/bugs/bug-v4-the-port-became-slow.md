# The port became slow

**[The cause is mended since.](v5-n-11-a-fence-made-each-payment-read-lists.md)** At `01baecf5` the port made 4,200 payments a second singly, 8,800 in batches and 4,500 with sealed references. At `145028fd` it made 551, 692 and 124, all with right balances.

These are real, from one run of `PortBenchmark` each, on eight cores of different machines. The later one had nothing else to do, but its host took 78 core-seconds, and Maven started the test. Three crowded cores had given 363 to 818.
Fences came in between, and are the likely cause. It has not been profiled, and the two commits have not run in turn.
