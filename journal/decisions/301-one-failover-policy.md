# 301. One failover policy

**The problem.** The Java library waited 2 s for a dead node, and the TypeScript one 4 s. With a third of the nodes down, that wait was the p99.

**The design.** A node acknowledges an action in two to four bytes, to clients that ask. One rule does the rest: when every attempt has failed or is overdue,
ask more nodes. The policy is a state machine that both libraries, the benchmark and the simulator run; `docs/failover.txt` holds its two copies alike.

**Measured** in the simulator at c8a4a87, one seed each: `./commons sim --scenario NAME --nodes 31 --peak-seconds 10 --client fixed|library`. The variants changed one
constant, and were not committed. Each cell is p50 / p99 in ms, and the median node's Mbit/s to clients.

| | `peak` | `third-down` | `liars` | `slow-third` |
|---|---|---|---|---|
| the fixed client | 598 / 885, 14 | 1,343 / 3,555, 34 | 2,687 / 6,357, 27 | 1,262 / 3,293, 18 |
| **two more nodes, first after 1 s** | 594 / 852, 15 | 1,262 / 1,745, 38 | 877 / 3,408, 28 | 1,475 / 2,392, 42 |
| one more | | 1,245 / 1,753, 31 | 1,286 / 4,620, 23 | |
| three more | | 1,319 / 1,745, 51 | 2,703 / 5,243, 47 | |
| two more, first after 0.6 s | | 1,294 / 1,729, 40 | 1,040 / 3,391, 37 | |

`liars` varies much from seed to seed, so its column says only that two is not worse. Three was my guess for liars, by arithmetic; the copies cost more than they saved.

**The cost.** A device that has never had a receipt hedges after 1 s. When the whole network is slower than that, as in `slow-third`, nearly every such action goes to three
nodes, and the median gets worse. It does not feed an overload: with `overload.json --nodes 7 --rate-factor 0.1 --apply-micros 150 --member-factor 0.05 --time-factor 0.5`, p99 was
22.7 s against the fixed client's 23.9, and nothing was given up. A sender with thousands of actions open waits 2 s at least (`Patience.BULK`).

**On real processes,** four on a busy machine, one `LedgerClient` paid 100 times a second while the node that it was using was paused, and later while the next was killed. The
longest waits in those 10 s were 159 and 208 ms, against medians of 60 to 100. All 6,000 payments had one position each. That was a throwaway program, run once.

**Not built.** Telling three other nodes after 400 ms to "take this unless you have seen it". It is what liars' p99 still needs, but it costs a device three handshakes for nearly every action.

**A wrong guess.** A browser test took for granted that the page stays with its first node while that lives. One late read is enough to move it, so the test now kills whichever node is handed the payment.
