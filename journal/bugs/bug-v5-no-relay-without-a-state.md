# A node without a state relayed nothing, and left its clients unanswered

**Found by** a model that read the logs of 300 real nodes in `crashes.json`. They had 2,910 uncaught `NotHeldException`s, on the threads of the intake and the readers, in the seconds in which a returning node installed a snapshot.

**The cause.** `Relay` took the roster from the ledger's state, to judge how recent a peer's answer must be. Without a state that threw, the thread ended, and the whole turn of requests got no answer until its clients asked elsewhere.

**The fix.** It takes the roster from the certified lineage, which needs no state. That is also the roster by which it checks the answer.

**The test** is `RelayTest.aNodeWithoutAStateRelaysToo`, which threw the same exception before.
