# core3-4: Nodes that restarted in turn lost the texts of posts with receipts

**Found by** a tester of the core, on real nodes. Three nodes of four lost power just after a long block. One came back, the fourth lost power, and the rest came back one by one.
No node had any of that block's 2,160 texts, and the seats then voted them lost.

**Cause.** A node that starts fetches a long round of its own log as a block, to spare itself the signatures. A block has no texts, and the logged round was dropped. So each node took the block from the one before, and waited for the others' texts.
The rescue once had the same fault ([operate-9](operate-9-a-rescued-post-without-its-text.md)).

**Fix.** Whenever a fetched block overtakes a round that the node has ordered, the ledger gets that round's events with it, and takes each post's text from them (`BlockToReplay`). An action's id covers its text, so the events need no check.
The texts are written with the block, and so before the log is trimmed. Applying every logged round from its events would have been less code, but a cold node would check all their signatures before it came back.

**Test.** `LoggedTextsTest` fails without it. The tester's script passes.

**Not changed.** A snapshot still passes logged rounds without their texts. By reading that loses none: a node takes one only when the network is far ahead, and the supermajority that went on shares an honest node with each block's signers.
