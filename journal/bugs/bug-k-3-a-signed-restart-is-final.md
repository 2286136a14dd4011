# k-3: A restart that was signed and dropped can be revived

**Found by** reading journal 501. A supermajority signs a restart, loses all record of that, and goes on from a late disk with no new rescue. Liars who kept the signatures lure one node onto the restart. More nodes than can be lying then name it, and the others give up their epoch.

**Fix.** While more peers than can be lying name a node's own epoch, it takes a supermajority to make it leave that for a restart. So no node of a running network gives its ledger up.

**Tests.** `RivalHistoriesTest.norForARestartThatWasDropped…`, which was expected to fail until then, and `norTheLaterBlocks…`.

**Cost.** If liars sign a true rescue and then name the old epoch, together with late disks, those disks stay until their operators empty them.

**Left.** A node that hears none of its honest peers, as at its start, still goes over. Of seven nodes, it sees three name the restart, and the others silent:

| Who the three are | It must |
|---|---|
| Two liars and the lured node | Stay |
| Honest signers of a true rescue, whose two other signers have crashed | Go over, or the network has no supermajority |

The messages are the same, so no rule is right in both. Only the first needs a second disaster, and the node then sets its ledger aside and saves its blocks. Operators avoid it by going on through a new rescue. `butItDoesIfItHearsThoseBeforeItsHonestPeers` holds the limit.
