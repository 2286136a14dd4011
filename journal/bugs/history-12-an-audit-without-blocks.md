# history-12: `commons audit` passed a node that had lost blocks

Found by a tester, beside history-6.

**How it showed.** A node's folder lacked hundreds of blocks that no archive had, and passed.

**Cause.** The audit checked the blocks that were there. A gap was taken for one that pruning or a snapshot had left.

**Fix.** It fails for a missing block, unless that is released or in a gap that the node knows of. It opens the ledger at its checkpoint, so it follows the attestations and votes in the blocks after that.

**Test.** `AuditTest.aLostBlockIsFoundUnlessItIsReleased`, which was seen to fail before. `anHonestHistoryPasses...` had an audit pass without an unreleased block; it now marks that block as skipped.

The first fix took any vote after the checkpoint for a release. A tester showed that with a further case in `AuditTest`, which now passes.

**Cost.** None.
