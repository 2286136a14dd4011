# clients-14: one node that pinged and never read ended an archive, or any Java client

Found by a review. Twins: clients-15, clients-16.

**How it showed.** `commons archive` ran out of memory after 15 MB of pings.

**Cause.** Each ping was answered, and the answers queued without limit.

**Fix.** Pings are ignored while the channel is not writable. A dropped connection is closed after a second even if its last frame cannot be written. In TypeScript there is no WebSocket.

**Test.** `HostileNodeTest.anArchiveOutlivesANodeThatPingsAndNeverReads`. The review's own test failed before the fix.

**Cost.** None.
