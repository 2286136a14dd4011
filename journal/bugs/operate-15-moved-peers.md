# operate-15: a node that only dials out never came back from a lost disk once its peers had moved

Found by a tester. A move is in the state, so an empty disk called the genesis's addresses. With two of three peers moved it reached one, which is too few to offer a snapshot.

**Fix.** A node that is behind and has reached too few peers for 5 s asks one for the governance record, checks its proof, and calls the addresses in it (`AddressSync`, `PeerAddresses`).

If *all* have moved, the node knows no address that answers, and nobody can call it. Nothing on it can mend that. The manual now names `dial.ID`, and one such line is enough.

**Test.** `RecoveryTest.anEmptyDiskThatTakesNoCallsLearnsFromOnePeerWhereTheOthersHaveMoved`. It fails without the fix. The tester's script was not run again.

**Cost.** A new message, `AskAddresses`.
