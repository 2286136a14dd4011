# The door has a core without sockets, and one table

**The problem.** `node.api` was 50 files in one package. `Caller` had 32 fields, and knew of Netty, lanes and kinds of request alike. So no simulation ran the code that answers clients,
and a new request had to be added in several places, none of which the compiler named.

**What was done.** The package has [rooms](../../docs/ARCHITECTURE.md#the-modules). `Caller` has 14 fields: `Lanes`, `OpenRequests`, `Mailbox` and `Conversation` took the rest.
`Terms` is the one table of cost and audience, as a switch without a default. `ClientDoor` is given its clock, threads and connections, and `ArchitectureTest` keeps sockets out of it.

`sim --disasters` now puts a private `ClientDoor` in front of each whole node. Twelve seeds passed, with 721 receipts, 1,111 reads and 20 answers that a node which was behind had relayed.

**Not done.** The simulation of 300 nodes has no real ledgers, and keeps its stand-in, `SimulatedApi`.
