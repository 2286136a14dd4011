# k-66: A node with too few links waits

**Found by** reading 111 and rescue-19.

**An empty disk** knows only the founders' addresses. If all have moved and nobody can call it, nothing that it has leads to a peer. No fix is possible, and the operator names one with `dial.ID`.

**Open.** Of four nodes two take no calls, and a third is down. If one of the two restarts, it votes, but answers no client until the third is back, since it cannot tell that its ledger is current. Its members are served by the others. The signed answers of `Hearsay` would have to carry heights too. That changes a message, and was not tried.

**Test.** `TwoBehindRoutersTest.andThatOneAnswersItsClients`, which is expected to fail.
