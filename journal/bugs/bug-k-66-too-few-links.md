# k-66: A node with too few links waits

**Found by** reading 111 and rescue-19.

**An empty disk** knows only the founders' addresses. If all have moved and nobody can call it, nothing that it has leads to a peer. No fix is possible, and the operator names one with `dial.ID`.

**A node that voted and answered no client.** Of four nodes two take no calls, and a third is down. Each of the two then has one link. It took no actions, and after a restart it answered no reads, since it could ask no supermajority whether its ledger was current.

**Fix.** The node's own events are the question (`IndirectReach`). A block that orders one of them was certified after the event was sent, so a ledger with that block holds all that was certified before.
That counts for 10 s, as the peers' word does, and only while the node has too few links and has lost no further one. After a change of roster it takes a few rounds to show again.

**Not chosen.** Heights in the signed answers of `Hearsay`, which was the earlier plan. That changes a message, and proves less.

**Tests.** `TwoBehindRoutersTest.andThatOneAnswersItsClients` was expected to fail, and passes. `bothAnswerUntilTheirLastLinkIsGone` is new.
