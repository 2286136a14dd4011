# clients-93: a node that dripped a feed was never left

Found by a tester. Twin: clients-23.

**How it showed.** The first of four nodes passed on one true entry every 15 s. After 70 s the follower had 5 of 50.

**Cause.** Every entry gave the node another 20 s.

**Fix.** Only an entry of a block of the last 30 s does.

**Test.** "a node that drips old entries" in `web/test/client.test.ts`, which was seen to fail before.

**Rerun.** The tester's script passes on five real nodes, at d2ea0727.

**Cost.** A follower that is far behind, or whose clock is over 30 s ahead, turns to the next node every 20 s.
