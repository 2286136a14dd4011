# 433. Hedges that keep up a queue

**The problem.** `phones.json` had never run on real nodes. On a machine of 32 cores, one run each:

    ./commons bench workloads/phones.json --nodes 4 --node-cores 4 --wan --rate-factor 0.1 --state-gb 0.2 --client fixed|library

| | Commit | p50 / p99, ms | Retries | The busiest node's thread for sockets |
|---|---|---|---|---|
| both clients, `--time-factor 0.3`, while the host kept the cores waiting for half as long as they ran | 134a4b10 | 4,600 / 47,000 and 50,000 | millions | 0.7 to 0.85 cores |
| the library, `--time-factor 0.3` | 05334214 | 363 / 2,818; 549 in the peak | 38,000, nearly all in the first 10 s | 0.71 |
| the fixed client | 34f43c81 | 315 / **510** | 0 | 0.68 |
| the library | 34f43c81 | 1,335 / 19,530, and 4 given up | 3.5 million | 0.94 |
| the library, mended | 9a97791a | 348 / **528** | 521 | 0.69 |

The fixed client shows that the door can take this load, with a third of that thread to spare. But a device gave a node 300 ms, handshake included. Code that is not compiled yet, or the first second of the peak,
made a longer queue than that. Every device then opened two or three more connections, which kept the queue long: from the peak's start to its end. The simulator shows none of this at 300 nodes, where a door has a tenth of the load.

**The change.** A node that the device has found gets a second to show that it is alive. A member whose node is silent waits that much longer, and one whose node refuses the connection does not.
The host kept the cores waiting for 149 s in all during the storm, and for 2 and 4 s in the two good runs. The storm may have caused that, or it the storm: one run each cannot tell.

**What did not suffice.**
- Having the runner's devices hang up on the losers, as the page does. I expected the node then to drop those handshakes undone. Its time in TLS still rose by half, probably because its fair queues put a newcomer before a connection that has had a turn.
- Making the thread cheaper. A profile has no peak: a third is the kernel's, 8% the count of who holds what. An answer now leaves in one packet, with no gain that I could measure.

**Left.** A stall of over a second at a door that is two thirds full can still start this. Serving begun connections before newcomers, or a second thread for sockets, would be the cure; both touch the door's fairness.

**One node of 300** (`--nodes 300 --real-nodes 1 --state-gb 2 --client library`) at first overloaded the runner, not the node: its one thread fell behind, and played nodes carried every hedge again. It now plays devices on four threads.
