# promises-1: disks that were replaced as soon as a node said `serving` lost old posts, and the next erasure stopped the network

Found by the check from outside. Its twin for blocks is storage-1.

**Cause.** A node said `serving` while pages of posts were missing. And an erasure of an unreleased post read its page, so every block waited for a page that nobody had.

**Fix.** A node is not back until it has its pages (storage-1). An erasure on a page that was full when its block began goes by its `Authorship` alone. Every block waits for the one page that is not full, so whoever signs
a block holds all that later blocks need. Query 22 gives a post's record without its text, and both libraries make erasures from it, so that a post whose text is lost can be erased.

**Tests.** `OldPostsTest.noBlockWaitsForAFullPageAndEveryBlockForTheOpenOne`, which fails with the old rule; `aPostOnAFullPageCanBeErasedThoughItsTextIsLost`; and `RecoveryTest.aNodeIsNotBackUntil...`.
Tests that erased founding posts without a proof now give one. So do the simulator's clients. Their longer actions changed the course of every seed, and `OpenElectionTest` failed: its second of split votes no longer opened an election.
For a while the proofs were therefore left out of most plans, which a tester rightly called a weaker workload. They are back. The test now splits votes from second 2 and not 3, with the same seed and limits. One second had opened an election in 19 traces of 20.

**Rerun.** `outside.js run --seed 9161 --nodes 4 --rate 50 --trial texts-in-turn,recall`: the network goes on, the archive catches up, and 30 of 32 rows are kept. **It still exits with 1.** In the questions about the past, over uplinks of
10 Mbit/s and on an overloaded machine, nodes were silent for too long: "every statement is still given" broke twice, and "each node gives what the archive holds" 101 times. The cause of that is not established.

**Cost.** A rule of the ledger, and a new query. An erasure whose post's page fills between the read and its block gets *authorship unproved*, and must be made again. A node that is back from a snapshot applies no block before it has the newest page.
