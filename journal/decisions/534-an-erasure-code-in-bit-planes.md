# 534: an erasure code in bit planes

**The problem.** History is to rest on every seat: any 96 of 300 shards must rebuild it. A node codes all that it orders, about 10 MB a second at the peak, and may spend a tenth of a core on that.

All figures are real, for one thread of a shared and busy machine. The first three are single runs of a prototype.

| Option | 96 of 300, MB/s | |
|---|---|---|
| Hadoop 3.5.0, GF(2⁸) | refuses | 57 of 255 gave 5.5, and would take 68% more disk |
| ZXing 3.5.4, GF(2¹²) | 1.1 | |
| Our own in GF(2¹⁶), with two table look-ups for each symbol | 95; with hashes, 77 | |
| The same in bit planes, with hashes | 174 to 197 | Chosen |

**Why planes.** Which bits of a cell make a symbol is part of the format, so this could not be left for later. In planes, a product is some 128 exclusive ors of whole arrays, which the JIT turns into vector instructions. The multiplication alone, three runs each:

| | GB/s |
|---|---|
| Tables | 1.8 to 3.2 |
| Planes, one source at a time | 3.8 to 4.3 |
| Four at a time | 5.2 to 6.3 |
| And eight rows at a time | 11.4 to 12.2 |

The last is not used, since a row at a time is simpler and the hashes take much of what is left. It would not change the format.

The first table overstates the gain, since its rows were measured at different times. In turn in one process, four times, tables without hashes gave 189, 190, 118 and 119, and planes with hashes 194, 150, 137 and 135. So planes about pay for the hashes.

`mvn test -pl ledger -am -Dtest=StripeBenchmark`, the worst and best of three runs, with every cell checked:

| Seats | Data shards | Encodes, MB/s | A cell from its holder, ms | A cell from parity, ms | All from parity, MB/s |
|---|---|---|---|---|---|
| 4 | 2 | 245 to 331 | 0.006 | 0.013 to 0.017 | 356 to 555 |
| 16 | 6 | 237 to 309 | 0.007 | 0.035 to 0.039 | 255 to 300 |
| 300 | 96 | 174 to 197 | 0.008 | 0.72 to 0.75 | 44 to 49 |
| 1,000 | 314 | 140 to 152 | 0.007 | 3.7 to 3.8 | 12 to 13 |

Rebuilding is Lagrange's formula, whose cost grows with the square of the data shards. A transform would be quicker, but even 12 MB/s is more than twice what a node may download for history.

**Forgers.** The code corrects no errors. Every cell has a path to the stripe's one root, so a forged one is a missing one. `StripeTest` reads ranges and rebuilds shards with a third of the seats forging first and another third empty.

**A limit.** The smallest stripe has one cell for each seat: 1.2 MB at 300. So stripes must be cut by size, not by the clock.
