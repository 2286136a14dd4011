# operate-6: founders on empty disks linked only to each other, and never came back from a rescue

Found by a review. It is a twin of [operate-1](operate-1-emptied-nodes-as-witnesses.md), and rests on the fix of storage-14.

**How it showed.** Four founded, three joined, and the four lost their disks. The rescue ran without an error, and no action got a receipt afterwards.

**The cause.** With a supermajority of the genesis's roster linked, a node did not count as lost, so it hung up on every later key and asked no later seat for blocks.

**The fix.** Peers that say that they are no witnesses do not count there, in `Mesh` or in `Peers`.

**The test.** `FoundersLostTest`, on seven processes.

**The first case again.** The network goes on, and all seven nodes keep all 342 receipts.

**The cost.** While too few of its peers are witnesses, a node lets strangers finish a handshake and be guides, as it does with too few links.
