# An honest node passed on a liar's old answer

**Found by** a model that ran a lying node. A node that was catching up on an old ledger answered a balance of 1,000, from 37 s before, after it had once answered 0.

**Cause.** The relay took any certified answer at or above the node's own position. That is just the position from which the node may not answer itself.

**Fix.** `RelayLine` asks of a relayed value what the read gate asks of the node's own ledger. Until the node is current, the block must be at or above the end of its event log, and the height at which enough peers first stood.
It may never be more than five blocks below the height that more peers claim than can be lying. Receipts are true at any age, and pass as before.

To demand that very height would refuse honest peers, since the node relays to any within five blocks of it. A refused value gets *not ready*, and the client asks another node.

**Tests.** `RelayLineTest`, and `RelayTest.norIsOneFromBeforeWhereTheNetworkStands`.
