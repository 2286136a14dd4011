# 530: how many archives release history

**The problem.** Version 1 founded every network with three required archives. At 300 seats the order survives 99 liars, but three co-ops could attest to history, wait for the nodes to drop it, and delete it.
In `ArchiveRulesTest` four of 13 seats released everything. The same test showed a second way: a co-op that had lost its seat still counted. Three of ten seats that are convicted leave seven, of which
two may lie, and the three could still release history between them.

| Option | |
|---|---|
| Found new networks with a higher number | It does nothing for a network from version 1, or for one that grows |
| A floor that no vote can lower | The simplest. But `archive require` is documented, a trial network has one archive, and 300 co-ops may well prefer ten copies of 60 TB a year to a hundred |
| A number that follows the roster until a vote fixes it | Chosen |

**The format.** Version 1's state must keep its bytes, and does not say whether its three was voted. So a stored 3 means no vote, and a vote for three is stored as 0, which was not valid before. Any other number
can only have come from a vote, and stands. A version 1 network that had voted for three gets the safer number, and must vote again.

**The cost.** A large network prunes nothing until a third of its co-ops run archives. Shards on every seat are the way out.

## A vote to release, and an archive that is still fetching

Nodes dropped what a vote had let go at their next checkpoint, though an archive was minutes from having it (`ReleaseVoteTest.nodesWaitForAnArchive…` lost a receipt and a page of posts so). The vote allows that, but nobody wants it.

Waiting for every listed archive would let a dead or lying one undo the vote, which is there to free disks. So a node waits only for archives that have attested within two minutes, only until the required number have passed the vote,
and only until it has 20 GB of newer blocks. It does not wait when it starts, since a lower `history` must free a full disk. This is each node's own policy, and no rule of the ledger.
