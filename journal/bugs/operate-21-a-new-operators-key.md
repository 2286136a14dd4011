# operate-21: `coop init --new-node-key` silently made a new operator's key

Found by a tester.

**How it showed.** With `operator.key` kept on another machine, as the manual advises, the new descriptor gave the co-op's vote to a new key on the node's machine. Without the flag, both keys were replaced unasked.

**Cause.** The command took the absence of that file for a first run.

**Fix.** If there is a descriptor, its operator's key stays, and a new node key needs the flag. The command says when it makes an operator's key.

**Test.** `FoundingTest.newKeysForTheNodeLeaveTheVoteWithAKeyThatIsKeptElsewhere`, which fails with the fix undone.

**Cost.** A new operator's key takes `commons key new operator` first.
