# rescue-19: a node that only dials out did not come back from a restart while it lacked a link and the network needed it

Found by a tester.

**How it showed.** Of four real nodes two only dial out, and a third was down. One of the two was restarted, on its own disk. It waited for "1 more peers to say where they stand", and there was no receipt until the third was back. No answer was wrong.

**Cause.** A starting node needs the answers of a supermajority, itself included, and those came only over its own links. Its graph cannot [stand in](rescue-12-emptied-behind-a-router.md), since no round ends without it.

**Fix.** A node on its original disk that lacks answers for 2 s asks the others through a peer (`Hearsay`). Each signs its highest round and the asker's newest event, with a number that the asker has drawn since it started.
So the answer is as good as one over a link, and as many are needed as before. With so few links the node cannot tell that its ledger is current, so it goes on from its disk once its graph has every round that it was told of.

**Tests.** `TwoBehindRoutersTest.andAfterOneOfTheTwoIsRestarted`, which was expected to fail. The two after it have the peer in between give an old answer, or change one, and fail without the check of the number and of the signature.

**The first case again.** On real processes receipts went on within 11 s of the restart, with the third node still down. All 823 were kept.

**Cost.** Protocol: two more messages, which an earlier build takes for malformed, at most 20 a second from each peer, and a node signs at most 20 answers a second. Liars can use those up, and the node then waits as it did before.

**What is left.** The restarted node votes and signs blocks, but answers no client until it has enough links to know that it is current. Its members are served by the others.
