# k-3: A restart that was signed and dropped can be revived

**Found by** reading journal 501. A supermajority signs a restart, loses all record of that, and goes on from a late disk with no new rescue. Liars who kept the signatures lure one node onto the restart. More nodes than can be lying then name it, and the others give up their epoch.

**Open.** Take seven nodes, of which two may lie. One sees three peers name the restart, and three its own epoch.

| Who the peers are | It must |
|---|---|
| Two liars and the lured node, against three honest ones | Stay |
| Three honest signers of a true rescue, against two liars and another late disk. The liars signed too, and then turned | Go over, or the network has no supermajority |

The messages are the same in both, so no rule is right in both. To ask for a supermajority would mend the first, and let the liars stop every rescue that went without a disk. Only the first needs a second disaster, so the rule stays.

A narrower rule was tried: ask for a supermajority only while more peers than can be lying name the node's own epoch. The test below then passes, and so do the others of its class. It leaves the second case to the operators, and does not help a node
that hears the liars before its honest peers. It has not run on a whole network, and is not in the product.

Operators avoid it by going on through a new rescue, since leaving one restart for another does take a supermajority.

**Test.** `RivalHistoriesTest.norForARestartThatWasDroppedAndToWhichLiarsHaveLuredOneNode`, which is expected to fail.
