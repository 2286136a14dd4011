# load-13: a node that returned into an overload did not catch up until it ended

A lead from a review, and then seen in `long-run.json` on a starved machine ([491](../decisions/491-the-loads-run-again.md)).

**How it showed.** The node that had been killed stayed some hundreds of blocks behind for eleven minutes, and served again as the load drained. The runner, which waits 300 s after the last fault, called P6 broken.
No answer was wrong, and the node reached the final position.

**Cause.** In an overload the network goes as fast as its ledgers can apply. A node that is no quicker than the others then gains nothing by replaying.
Meanwhile it signs no blocks, so the network has one fault less to spare, or must wait for it.

**What cannot cure it.** A snapshot leaves the node as far behind as it took to fetch and load. Taking no new work spares its processor, but not its ledger's one thread. Only the others can make the time.

**Fix.** While a seated peer that was over 32 blocks behind is replaying, and until it is within 8, a node signs each block no sooner than a ledger would that takes two thirds longer (`SharePacer`). The release windows follow
that lag as any other, so the queue stays in the backlogs, where it is fair. A ledger that works under three fifths of the time is never held up.

**Tests.** `ReturnIntoAnOverloadTest.andIfTheyHaveNone` passes unchanged, and was seen to fail with the slowdown set to 1. The node is then still 62 blocks behind 18 s after it came back; now it is within 2 after 15 s.
`SharePacerTest` has the bounds. [Journal 492](../decisions/492-the-loads-a-third-time.md) has the runs on real nodes.

**Cost.** Where the ledger's thread is the limit, up to two fifths of the goodput while a node catches up. In that test the p99 is 23 s, and was 14. One liar that pretends to replay, or one node that is too slow ever to catch up,
could have that cost paid for ever, until [load-17](load-17-a-liar-that-replays-for-ever.md) rationed it. A node with less than three fifths of the others' speed still stays behind until the load falls.

**Open again, in a milder form.** That fix held up 300 real nodes for the sake of twenty, and is gone. The node now skips to a snapshot, and serves, but stays as far behind as that took ([542](../decisions/542-nobody-waits-for-a-slow-node.md)).
`andIfTheyHaveNone` is expected to fail.

**With one step a round it is worse.** A node answers no reads while it is over 64 blocks behind, and blocks now come twice as often. In the last five seconds of `thenItSkipsToWhereItServesAgain` it was 66, 29, 33, 33 and 30 behind.
That case passes again since [721](../decisions/721-a-release-rate-without-memory.md), though nothing aimed at it. The limit also says when a snapshot is sought, so it should be counted in time, and the two uses parted.

**That part is mended** (`Recency`). Reads go by how long ago the network stood where the ledger stands: a node stops answering at 10 s, and begins again at 5. With one limit, a node that hovered about it changed its role each time.
The 64 blocks still say when a snapshot is sought, and when the graph may go on from the ledger. `andItKeepsAnswering` asks the nodes whether they answer, in the same seconds.
The returning one does from second 14 to the end, 12 to 73 blocks behind (simulated, one seed, before 721). It still does not come level: that needs blocks that are cheaper to follow than to make.

**The rest is mended** in [k-54](bug-k-54-a-ledger-that-gained-nothing.md).
