# operate3-3: A node that restarted before the vote on its new keys stayed out

**Found by** a tester of the operators' tools, on real nodes. With two of four in that state the network stopped, and so did the vote that would have ended it.

**Cause.** `--new-node-key` moves the seated keys to a `*.retired` file at once, and a node read only `node.key`.

| Option | |
|---|---|
| Start with the keys that the ledger's roster seats | A node that was down during the vote would keep to keys that no peer answers |
| **Start with the new keys, and try the others while cut off** | `KeyChoice`. It goes to the old keys after 10 s, and [goes on changing](bug-operate4-5-a-change-of-keys-stalls-the-network.md) until it has peers |

Once its roster seats the new keys, the node starts again with them by itself. When it may take former keys is in [attack3-2](bug-attack3-2-a-copy-took-the-old-key.md).

**Tests.** `KeysBeforeTheVoteTest.nodesThatRestartBeforeTheVote…`, seen to fail without the fix, and `KeyChoiceTest`. The tester's script passes with and without its trigger. A copy of it that also held both votes ended with four nodes ready and both old keys destroyed.

**Cost.** Such a restart takes 10 s longer. A rescue in that time needs the old file named in `node.conf`, and says so.

**`doctor` still advised to put the seated key back,** as a tester found by reading. That would have overwritten the only copy of the new one. It now says that the keys await the vote (`FoundingTest.andTheDoctorDoesNot…`, seen to fail).
