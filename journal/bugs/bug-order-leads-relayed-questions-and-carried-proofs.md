# Leads of order-1: Liars could use up an honest relay's ration, and fill events with proofs

**Found by** a tester of the core, by reading. Neither was shown on real nodes. Each test fails without its fix.

| What a liar could do | Fix | Test |
|---|---|---|
| Ask without pause by way of an honest node. The next node charged that to the relay, and then dropped the relay's polls, and other nodes' questions. One ration of answers also served all askers | Polls have their own ration. A relay passes on a fixed part for each author, so that all together stay within what the next node allows. The common ration is gone | `HearsayTest` |
| Fill each event with some 2,000 proofs of forks. Every node checks those itself, whoever vouches for the event | A creator that carries over four for each seat, and one more a second, counts as costly, so nobody builds on it (`CarriedProofs`) | `VouchingTest.aCreatorThatCarriesFarMoreProofsOfForksThanThereAreSeatsIsNeitherBuiltOnNorChecked` |

A limit on proofs in the rules of validity would have needed a new version of the protocol, and a node's choice of parents needs none.

**Cost.** Each lying seat can now have a node sign 20 answers a second. Before, all of them together could.
