# 585. CI side by side

**The problem.** `.ci/run` took 43 minutes on 32 cores, in eight stages one after another, and never ran more than 100 simulated nodes. Two mends had passed it and broken the network at 300.

**Where the time went.** The Java tests of `b1de3a53` took 24 minutes on a machine that was busy with other work, for 162 minutes of processor time. Maven runs one module after another, and each waits for its slowest class:

| Module | Time | Its slowest class |
|---|---|---|
| hashgraph | 225 s | 215 s |
| ledger | 188 s | 164 s |
| node | 318 s | 294 s |
| lab | 265 s | 118 s |
| cli | 396 s | 380 s |

| Option | |
|---|---|
| Maven's `--threads` | A module's tests still wait for those of the modules that it uses, and the modules are nearly a chain. Kept for compiling. |
| One Maven for each module | Siblings resolve only if they are installed or compiled in the same run, and the forks cannot be shared out. Not built. |
| A module that gathers all tests | One class path and one working folder for all, which tests rely on not having. Not built. |
| **A process for each class, from one pool, the slowest first** | Built (`lab/runners`). The planted bugs already had such a launcher, and now share it. It costs a JVM's start for each class. |

**Priorities instead of shares of the cores.** Fixed sets of cores stand idle when a lane ends, and while real nodes wait for each other. So whatever runs against the clock has normal priority, and whatever only computes is niced and fills the rest.
The first whole run had a load of 165 and no idle core, and no test failed by its timing.

**Ports.** Tests had ten lanes of ports, numbered by Maven's forks, so two runs collided. Now a process claims blocks of 50 by binding a datagram socket to each block's first port, which the system frees however the process ends.

| The first whole run, with other work on the machine | Seconds |
|---|---|
| Compiling, with the static checks | 164 |
| The Java tests | 839 |
| 300 simulated nodes, healthy and through a stall | 946 |
| 1,000 seeds, then the planted bugs | 594, 234 |
| The check from outside, then the release | 248, 421 |
| The scenarios | 262 |
| All, but for the browser's tests, which a failure had cut off | 1,379, for 373 minutes of processor time |

The scenarios had followed the 300 nodes, which made theirs the longest lane, and now follow the release. Alone on the machine and with the browser's tests, the whole then took 20.1 minutes, for 430 of processor time. What is left is processor time: only cheaper tests, or a cheaper simulator, can shorten it much.

**What failed.** A bare `wait` would have passed a run whose lane was killed between two stages. One test started `java` from the path, which Maven's launcher had hidden.

**Seeds that passed by luck.** Events got new hashes, which deals every simulation again. Three checks of one seed each then failed, and each had failed on other seeds before. One planted bug went unnoticed, and its test now has six seeds.

One of the three was replaced instead of mended. `payroll` limits the busiest node to 28 Mbit/s, on seed 1. That figure varies more between seeds than between the two versions, so the same limits now hold for the median of three seeds.

| The busiest node, Mbit/s, simulated | Seeds 1, 2, 3 | Seeds 611 to 616, drawn by a second reader: mean and range |
|---|---|---|
| `b1de3a53` | 27.53, **28.25**, 27.92 | 26.49 (25.6 to 27.3) |
| With the epoch's identity in each event | **28.26**, 27.25, 27.65 | 26.53 (24.6 to 27.6) |

The identity does cost each copy of an event 32 bytes on the wire, which the receiver could supply itself.
