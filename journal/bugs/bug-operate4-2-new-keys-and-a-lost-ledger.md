# operate4-2: A node that lost its ledger before the vote on its new keys stayed out

**Found by** a tester of the operators' tools, on real nodes. A co-op that had joined after the founding made new keys, and its ledger was then damaged.

**Cause.** `KeyChoice` left keys without a seat only for keys with one. The node knew only the founders' roster, which seats neither.

**Fix.** While it is cut off, it takes seated keys if it has any, and otherwise those that it has tried least lately.

**Test.** `KeyChoiceTest.oneWhoseRosterSeatsNoneOfItsKeysTriesThemAll`, seen to fail. The tester's script passes.

**Cost.** A node that has lost its seat while it has retired keys starts again once a minute.
