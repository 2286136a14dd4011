# door-7: one node filled every other node's events with the same six posts

Found by a review.

**How it showed.** One liar of 13, at normal load and with links as narrow as among 300, handed every peer the same six long posts again and again. 5,800 of 18,684 actions got a receipt, and the p99 was 52 s.

**The cause.** A node carried what peers forwarded ahead of its own members' actions, up to the whole event. And it took a batch that *insists* however often its items had been carried.

**The fix.** Once peers' items have filled an event, the node's own go first for as many bytes, so they get half at least. Items that were in an event already are taken from each sender only at 30% of the
link divided by the peers. That is how an action survives a liar's dead-end event, so it is not refused outright.

**Tests.** `ReplayedBatchesTest`, which is the first case for half as long: all that is offered gets its receipt, with a p99 under 5 s. Its second test sends new posts each time, which only the first part stops. Neither was run at 300 nodes.

**What is left** costs time. New posts by a key without an account are still carried, and can take half of every node's events. That they might starve a busy node, which must forward, was tried and not found:
with nearly all of three times the normal load sent to one node of 13, and four liars handing everybody new posts, all that was offered got its receipt, with a p99 of 3.5 s
(`norCanAThirdTakeTheRoomThatABusyNodeNeedsForForwarding`, which passes without any change). Screening by standing or quota was not built. A liar could use its own members' rival actions instead, which pass both.

**Cost.** In an overload a forwarded action may wait an event or two longer, and a batch that is sent again may be declined and go to another peer.
