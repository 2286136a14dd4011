# move-1: Version 1's last blocks could be lost with one disk

**What happened.** After the vote, one node alone may hold version 1's last blocks (the fixture `voted-unheard`). The others took its snapshot, and the network went on before they had fetched the blocks that it skipped.
If that disk failed in between, the balances were right, but those blocks, with their receipts and statements' lines, were on no ledger. Every node said "filling in" for good. The signers' old logs still decided
them, but no rescue of version 2 reads those.

| Option | |
|---|---|
| Tell operators to copy a halted node's folder | A note is no mend for a loss. |
| Demand more offers of the snapshot again | The pause was then 28.7 s ([520](../decisions/520-the-move-to-version-2.md)), and the last resort still took one offer. |
| Fold the node's own log up to the proved end | It gives the blocks, but not their certificates. |
| **Fetch the blocks before the node starts** | Chosen: `MissedEnding`. |

A ledger that is at most 256 blocks short of the end folds its own log, for the posts' texts, and takes each block with its certificate from a peer. That happens on the copy that is being carried over, so a node
that is killed meanwhile begins again. It takes no part in version 2 until then. If the one disk fails first, the signers stay in version 1, say so, and a rescue makes the same blocks from their logs.

It stops waiting once a peer shows a certified block after the end. A supermajority has then run version 2, so an honest signer of the last block has been through this, and the peers may since have dropped what is released.

The cost is the one that 520 had wanted to avoid: a second way of catching up, which the simulator does not run. It asks one peer at a time, so a liar that has proved the move can delay it: by 6 s if silent, or a minute a block if slow.

**Tests.** `MoveTest` has three: the disk fails after it has given the blocks, before it has, and nobody gives them to a late node.
