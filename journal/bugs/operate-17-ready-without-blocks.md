# operate-17: a node that was removed while silent said `serving` for ever

Found by a tester. The review saw the same in door-3, where no round ended.

**How it showed.** A minute after it ran again it had no peers, `/ready` gave 200, and its balances were long out of date.

**Cause.** Peers refuse its key, so it never gets the block that removed it; and a node kept its phase for as long as it heard nothing.

**Fix.** A node that has had no new block for 30 s says `stalled`, and `/ready` gives 503. It still answers, each read with its position. It cannot know why it hears nothing, so this covers a split and a network that stands still too.

**Test.** `RecoveryTest.aNodeThatGetsNoNewBlockSaysSoAndStillAnswersReads`, which fails with the fix undone.

**Cost.** One more phase in the status. While the whole network stands still, a load balancer finds no node ready.
