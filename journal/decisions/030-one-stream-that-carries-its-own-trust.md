# 030. One stream per node, which carries its own rosters and headers

**The problem.** At the peak, clients make 40,000 submissions and 40,000 reads a second, and verify every answer. A certificate
costs about a millisecond to check, a header with its certificate is some 280 bytes, and an answer may come from an epoch that
the client has never heard of.

**Options.**

1. One HTTP request for each action. A connection is held until its receipt comes, so 40,000 a second at a wait of one second
   is 40,000 sockets. It exists, for people and `curl`. Its cost was not measured.
2. HTTP batches with streamed answers. It exists too (`POST /v1/batch`), but each open batch still holds a connection, and each
   repeats the header.
3. One WebSocket for each node, with tagged requests and answers in any order. Chosen for programs: browsers have it, and it needs no
   TLS, as HTTP/2 in a browser does. HTTP/2 was not built.

Options 2 and 3 share one encoding. A header is sent once, and the proofs after it hang from it. The client says how many rosters it
holds, and the node sends the missing ones *before* the first block that needs them. So a client verifies in one pass. The
alternative, to park an answer while its epoch is fetched, needs a queue, a limit and a timeout in every client, in every language.

The verifier remembers *headers*, not certificates. Each node aggregates its own certificate, so remembering those would cost a
pairing for each node and block. The catch is that a liar can put a spoiled certificate on a true header, and the receipt would then
fail offline, years later. So the client keeps the certificate that it did verify, and a test holds that.

**Measured.** `node/src/test/.../api/ApiBenchmark RATE CONNECTIONS LINGER_MS`: one JVM, loopback, a real ledger of 2 million accounts
in memory, a block every 100 ms signed by 3 of 4, no gossip and no disk. All connections go to one server. Cores by thread, over 6 s,
one run each, on a shared 32-core machine at a load of about 40.

| Each of actions and reads, a second | Connections | Linger | Verified | Client's threads |
|---|---|---|---|---|
| 40,000 | 300 | 5 ms | all | 1.30 |
| 40,000 | 300 | 0 | all | 1.52 |

That leaves out signing, the collector, and the larger sums of keys of a 300-seat roster. I had expected the linger to matter more. At
this rate the threads are busy enough to batch by themselves. It matters at lower rates: at 10,000 on one connection the client took
0.30 of a core without it, and 0.16 with 5 ms.
