# k-63: A stall starts a storm of TLS handshakes that lasts as long as the load

Mended in version 4, as the last paragraph says. **Found by** the benchmarks ([433](../decisions/433-hedges-that-keep-up-a-queue.md)).

**Reproduced.** Four real nodes with 0.75 of a core each, `phones.json` with 50,000 members and the library, at 300 and then 500 actions a second. The cold start was stall enough: they never got beyond 230 a second.
No run showed what those nodes can carry without a storm.

**One cause.** A connection needs several turns, and each waits behind all newcomers. So the queue fills with half-done handshakes, whose devices meanwhile open more.

| Tried, one run each. Neither was kept | The model after a stall of 5 s | Given up on real nodes, of 33,848 |
|---|---|---|
| As it is | Waits of 40 s and more, to the end | 12,817 |
| A newcomer begins with a debt of 1 to 4 ms in the fair queues, so that begun handshakes go first | Level after 9 to 12 s | 18,038 |
| Also hang up on a first flight that has waited 1 s, and give the handshakes' threads the usual priority | Not run | 13,984, and 320 a second in the end |

So that is not the only cause. The runner had run out of sockets in all three runs, and may have been one.

**Reproduced with a control.** One real node on one core had an RSA key and only the quick compiler, so that a small generator could fill two thirds of it. Each device fetched the genesis, and opened another connection after each second, four at most.
At 100 devices a second the median wait was about 50 ms. After a pause of 5 s it was 20 s, at which devices give up, and still 4 to 6 s when the load ended 20 s later. The machine had other work.

| Tried, one run each | The model | The real node |
|---|---|---|
| [Noticing that a client has hung up](bug-hang-up-unnoticed.md), which the door had not done in any run above. Kept | It always did | No better, with a longer key at 60 devices a second |
| That, and the newcomers' debt | Cured | No better, likewise |
| A first turn that has waited 250 ms gives way to newer ones | 19 s | Worse |
| That, and first turns give way to later ones | Cured | Worse. On two cores, at 120 a second, the median was down to 1.3 s after 15 s; that had no control |

The handshakes' threads have a low priority, so on one core the I/O thread may have starved them. That was not shown.

**Test.** `HandshakeStormTest.andOneOfFiveSeconds`, expected to fail. It has the real door's queues in simulated time, and requests in place of TLS.

**Fix.** There were two causes, and the trials above removed one at a time or starved the runner. [What has begun now goes first](../decisions/v4-the-client-api.md#handshakes), and the handshakes' threads have the usual priority.
The test passes unchanged, and `HandshakeOrderTest` has real handshakes. It was seen to fail without the weights.
