# Throttled hosts in the simulator

**The problem.** `--hosts busy` guesses that hosts stall seldom and for up to 400 ms. [Real ones](v4-where-the-time-goes.md) did not: of 47,768 stalls of over 8 ms, half lasted under 11 ms, 99% under 39,
and the longest 122. But a tenth of the hosts kept 40% of the processor for minutes, and the worst 58%. `--hosts throttled` is a third kind. The other two are as they were.

| | The model | Fitted to, real |
|---|---|---|
| Stalls | 10 to 50 ms, spread evenly by ratio | The lengths above |
| The share that a host keeps | 7% at the median, 36% at p90, 56% at most | 6% among the better nine tenths, 40% in the worst tenth, 58% at most |
| The replica's thread | 1.5 times `Costs`: about 295 ms a second among 300, and 125 to 165 with 201 up | 325 and 152 |
| The virtual network | 22 ms for each MB in or out, on one thread (`Tunnel`), besides the 85 µs of a packet | The kernel's 0.72 and 0.44 core for a node, less the packets: 19 and 27 ms (calculated). **That it is one thread is a guess** |

**What each part does.** Simulated, one seed: 300 nodes and the library at 40,000 a second, with 99 killed for 8 s. The replica is that from before [long rounds](v4-long-rounds.md).

| | p50 / p99, ms | A round, ms |
|---|---|---|
| The stalls and shares alone (with `--apply-micros 11`) | 1,155 / 1,524 | 208 |
| Those, and all work 1.8 times as long. Not kept: a node then takes 2.3 cores, where a real one took 0.9 | 2,441 / 4,227 | 314 |
| **As kept** | 1,622 / 2,687 | 304 |
| With 40 ms for each MB, for 12 s and with the kill at the start | 2,654 / 6,390 | 459 |
| Real, behind the backlog of a freeze of 12 s | | 705 |

So stalls alone explain little. What makes rounds long is work that grows with the payload, on the slowest host: a long round brings more actions, which make the next one long.

**Where it is still untrue.** The healthy peak has 819 / 1,155 ms, for a real 905 / 1,573. Behind a freeze of 3 s it has rounds of 410 ms and carries 60,000 a second, where the real nodes had 705 ms and 33,000. Its nodes compute more than real ones with 201 up (1.6 cores against 0.9).
It knows no priorities among the threads, and no second node on the same host. The fault `throttle` is of no use for a node that recovers, since a turn keeps the speed at which it began: a turn of the links' thread then lasted ten seconds.
