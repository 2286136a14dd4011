# clients2-6: The TypeScript feed of a closed space hung

**Found by** a tester of the clients, on real nodes.

**Cause.** As in [clients-1](bug-clients-1-the-feed-stopped-at-a-bounce.md), the library's rule for what a feed may hold was narrower than the node's. It knew that creating a space is about that space, but not creating a closed one.

**Fix and tests.** Those of clients-1. The tester's script was not kept, so the browser test of records follows such a feed on real nodes.
