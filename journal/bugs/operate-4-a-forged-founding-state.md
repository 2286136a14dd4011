# operate-4: a newcomer believed any founding state that it was handed

Found by a review. Its twins are storage-6 and storage-7.

**How it showed.** With the true genesis and a forged `founded/`, a node linked to a liar's roster, signed for it with its real keys, and served an invented balance.

**The cause.** The store took in every table, blocks and rosters too, and the ledger checked its state only against the block that the folder named.

**The fix.** Only the founding's tables are taken in, and they must be the genesis's state, at the genesis's block. For a `data/ledger` that is copied from another co-op, every start checks the whole chain of rosters, and the newest block's certificate. What fails is set aside, and the node fetches the state from its peers.

**The test.** `ForgedCopyTest`, whose three cases fail without the fix.

**The first case again.** The test opens the same forged folder as a node does. The liar's own nodes were not run again.

**The cost.** A pairing at each start for each change of roster, on all cores.
