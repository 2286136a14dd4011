# operate5-1: A second outage lost the texts of posts with receipts

**Found by** a tester of the operators' tools, on four real nodes. They restarted after a long round, and went down again before their ledgers' next sync. In three runs of three, 128 to 704 texts were on no node, and then counted as erased. In a stall `kill -9` was enough.

**Cause.** Two fixes did not fit. By [core3-4](bug-core3-4-restarts-in-turn-lose-texts.md), a signer that fetches its own block takes the texts from its log. By [k-9](bug-k-9-a-late-disks-list-is-incomplete.md), a fetched block is synced at once, but without its texts, "since its signers have those". This node was such a signer. After the second crash it had the block, and so never looked at that round of its log again.

**Fix.** A block that is saved ahead takes its texts with it, in the same batch. That is outside the readers' lock.

**Test.** `BeyondTheFaultModelTest.soDoTheTextsThatItsNode…`, with three blocks that share a sync. It was seen to fail.

**Cost.** Those texts are written twice. A block that only came from a peer has none.
