# clients-1: The TypeScript feed stopped for good at a bounced rent

**Found by** a tester of the clients, on real nodes. A tenant's feed ended before the bounce, and called each node a forger.

**Cause.** The library has its own rule for whom an entry is about. It lacked the payer of a collection that bounces.

**Fix.** It has that case now. Each action of the shared vectors also says whose feeds have it, done and refused, and both libraries are held to that. This at once showed the cause of [clients2-6](bug-clients2-6-a-closed-spaces-feed-hung.md).

**Tests.** "a filtered feed takes what a node sends", and `SharedVectorsTest.whomAnActionConcerns`.
The tester's script passes, with and without its trigger.
