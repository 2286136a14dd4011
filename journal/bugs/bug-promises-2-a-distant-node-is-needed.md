# promises-2: One slow node and one crash stopped receipts for minutes

**Found by** a tester of the promises, on real nodes. It is the open case of [908](908-a-distant-node-stopped-listening.md). One node of four had 600 or 1,000 ms of delay each way, and was cut off for 9 s.
When another was killed, receipts stopped for 100 and 149 s.

| Cause | Fix | Test in `DistantNodesTest` |
|---|---|---|
| Late echoes passed for congestion, so the node stopped its peers' pushes | It takes two of three signs: echoes that queue, events that are behind the peers' blocks, and a creator whose events have just stopped | `soDoThoseThatAreTwiceAsDistant`, which was expected to fail |
| Once needed, it found parents a round at a time, through 48 rounds | While its peers stand still, a lagging node asks for each creator's chain, 16 events at once (`ChainPulls`) | `oneThatFollowsOnlyTheBlocksIsNotCountedOnButStepsInWithinTwentyRoundTrips` |
| All nodes counted it as a signer, so `commons doctor` could say that one more may go | A node that follows only the blocks is not counted | The same |
| Behind a very thin link its peers' heights came as late as all else, so it seemed level, and answered reads ([543](../decisions/543-a-slow-nodes-members.md)) | What a node has heard is dated by the newest status whose echo has come | `oneThatHearsEverythingLongAfterwardsAnswersNoReads` |

Each test fails without its fix. The chains halve the simulated stall: from 12 to 6 s with 600 ms of delay, and from over 24 to 11 s with 1,200. In the tester's script the next receipt now takes 5.7 s.

**A test that proved nothing.** At first it cut the node off, as the script does, and passed without the chains: the node went on listening, or was so far behind that it came back another way. It now withholds events.

**A wrong guess.** That a supermajority's events keep coming is not enough. They do on a link that drops packets too, and `OverflowingDownlinkTest` failed. There some connection is always stalled.
That test is near its limit: with eight seeds in place of its own it passed five times by the echoes alone, and six times now. At `320b110c` it passed the first six of them. In the one failure that was traced, the node stopped the pushes late, and then got hardly a block until its link healed.

**Cost.** A node whose every round trip takes over 10 s answers no reads itself, until they take under 5.
