# A node said that it answered before its readers had the last blocks

Found by the check from outside, once (`--nodes 4 --seed 60072 --seconds 10 --rate 60 --trial lost-ledgers,catching-up,posts`, at c186ede9, with a load average of 180). It breaks promise 36. By reading, version 1 has it too.

**How it showed.** Clients had seen block 637 when a node lost its ledger. As it came back, one status said `filling in`, a phase in which it answers, at block 633. No read happened to fall into that moment.

**Cause.** Two races, and the record does not tell which it met. The phase went by the replica's certified height, but readers see a block only once the ledger's thread has taken its certificate.
In between, a read with no `minPosition` would have got the older state. And the status read its position before its phase.

**Fix.** `ReplicaLoop` notes the height at which the replica became current, and says `catching up` until readers see that block. Waiting until they see the replica's newest could take for ever under load. The status reads the phase first.

**Test.** `ReplicaLoopTest.aNodeAnswersOnlyOnceReadersSeeTheBlockWithWhichItCaughtUp`. The mutant `answers-before-the-ledger` puts the old rule back. The order of the status's two reads has no test.
