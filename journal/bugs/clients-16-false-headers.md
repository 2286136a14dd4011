# clients-16: false headers from one node hung a Java client

Found by a review. Twins: clients-14, clients-15.

**How it showed.** 100,000 headers under a certificate that does not fit kept `balance --timeout 10` running for over a minute.

**Cause.** Each cost a BLS check on the client's one thread.

**Fix.** A second *at* frame with no reply between is a forgery, and nothing more is read from a connection that is dropped. TypeScript checks a header only for a reply.

**Test.** `HostileNodeTest.falseHeadersDoNotHoldUpTheCommand`. The review's own test failed before the fix.

**Cost.** None: no honest node sends that.
