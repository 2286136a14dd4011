# promises-2: One slow node and one crash stopped receipts for minutes

**Found by** a tester of the promises, on real nodes. It is the open case of [908](908-a-distant-node-stopped-listening.md). One node of four had 600 or 1,000 ms of delay each way, and was cut off for 9 s.
When another was killed, receipts stopped for 100 and 149 s.

| Cause | Fix | Test in `DistantNodesTest` |
|---|---|---|
| Late echoes passed for congestion, so the node stopped its peers' pushes | A link on which a supermajority's newest events keep coming, and no creator's have just stopped, is only distant | `soDoThoseThatAreTwiceAsDistant`, which was expected to fail |
| Once needed, it found parents a round at a time, through 48 rounds | While its peers stand still, a lagging node asks for each creator's chain, 16 events at once (`ChainPulls`) | `oneThatFollowsOnlyTheBlocksIsNotCountedOnButStepsInWithinTwentyRoundTrips` |
| All nodes counted it as a signer, so `commons doctor` could say that one more may go | A node that follows only the blocks is not counted | The same |
| Behind a very thin link its peers' heights came as late as all else, so it seemed level, and answered reads ([543](543-a-slow-nodes-members.md)) | What a node has heard is dated by the newest status whose echo has come | `oneThatHearsEverythingLongAfterwardsAnswersNoReads` |

Each test fails without its fix. The chains halve the simulated stall: from 12 to 6 s with 600 ms of delay, and from over 24 to 11 s with 1,200. In the tester's script the next receipt now takes 5.7 s.

**A test that proved nothing.** At first it cut the node off, as the script does, and passed without the chains: the node went on listening, or was so far behind that it came back another way. It now withholds events.

**A wrong guess.** That a supermajority's events keep coming is not enough. They do on a link that drops packets too, and `OverflowingDownlinkTest` failed. There some connection is always stalled.

**Cost.** A node whose every round trip takes over 10 s answers no reads itself, until they take under 5.
