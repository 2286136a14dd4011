# A space's feed never resumed after a few minutes away

**Found by** a model that tested at scale, in both libraries. After 6,000 blocks without the follower, Java blamed each healthy node every 5 s and never moved. TypeScript did the same silently, every 20 s, on a slow link.

**Cause.** Nothing of a space's feed is proved until its next action has come. Patience was counted from the start, and all that had been read was dropped with the node.

**Fix.** A node is kept while it gets through 50 blocks or entries a second, which is more than a network makes. If all nodes in turn are slower than that, the link may be, so the patience doubles until the feed has got on.

To keep what was read and go on at the next node looks simpler. But one liar among the nodes could then skip the action in each pass, and the gap would show only at the end, with no way to tell who had left it.

**Also mended.** Java's feed of an account read all later lines again for each stretch, so it caught up in quadratic time. It now keeps the chains that it has passed on its way back. That was not measured.

**Tests.** `LongAbsenceTest`, and "a node that gets through old blocks quickly is not left" in `client.test.ts`.
