# clients5-5: A key that was being removed still got pushes about payments

**Found by** a tester of privacy, on real nodes. During a recovery the nodes refused the thief's key the account's feed, but the mirror pushed each payment's position to it.

**Cause.** The fix of k-81 covered nodes and archives. The mirror asked only whether a key was the account's.

**Fix.** Before each push about a payment or a bounce, the mirror reads the account's card, and drops the push if a vote is about to remove that key. Warnings still go, since the key may be the owner's. A list of such keys in memory would have been empty after a restart.

**Cost.** One read for each such push, which waits while no node answers.

**Test.** `MirrorNoticesTest.aKeyThatIsBeingRemovedHearsOfThatButOfNoPayment`. Its first form failed with the fix too: one guardian of two locks an account, but removes no key.
