# door-2: TLS key updates stopped a node's links, and filled its heap

Found by a review.

**How it showed.** One call to each honest node, which never said hello and read nothing, stopped all payments and ended all three nodes.

**Cause.** The JDK answers each key update beneath `Link`, where no limit applied, and on the one thread of all links. Nothing ended a caller that never said hello.

**Fix.** `Encryption` counts the bytes of records that yield no data, and closes the link at 128, and one more for each second of its age. Nodes send no session tickets any more, so an honest side stays far below that. Each call would still get one record of 3,000 updates through, so that seat is then not read for a minute, on any connection; keys outside the roster are shunned together, for a second. A connection that has not said hello after 21 s is closed.

The first form of the fix allowed 8 KiB, for the ticket. A tester stopped the network again by making 250 calls, each just under that.

**Test.** `KeyUpdatesTest`.

**Cost.** None for honest nodes. The clients' port is not covered where BoringSSL does not load and the JDK's TLS stands in.
