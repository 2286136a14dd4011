# Nodes that returned into a stall waited for their ledgers

**Found** on seven real nodes, by the trial `countersigners`. Three ledgers were held, and receipts went on by countersignatures. Those three nodes then lost power,
and came back with their ledgers still held. They ordered every round and countersigned two blocks, but made no event, and no receipt came for the two minutes that the trial waits.

**The cause.** With over a third away the graph stands still, so nobody can start three rounds ahead, and each must go on from its disk. That waits until the node
is current, lest it take its own lag for the network's stall. But "current" asked the ledger. So after a blackout the vote waited for the state to load and for every
missed block to be applied, which is just when joining first and countersigning were meant to help. Their tests had brought back one node at a time. Only time was lost.

**The mend.** A node with its own log is also current enough once its graph has ordered all that an honest peer has certified, by the word of a supermajority
that is still in its epoch. The guard against signing twice is unchanged, and `DoubleSignModelTest` already lets every node pass for current.

**Not chosen:** to compare the graph with the rounds in the peers' first answers, as a node with too few links does. Those answers stay when the links go,
so a node that was cut off after a rollback would take that for a stall.

**The test.** `CountersigningTest.soDoOverAThirdThatReturnTogether` stood at block 45 without it. The same trial, with the same seed, then passed.
