# order-4: calling again and again filled a node's heap

Found by a review.

**How it showed.** One liar made 20 links a second, and sent 500 KB of pulls on each. The replica's queue grew until the node ran out of memory.

**Cause.** What a peer may have outstanding was counted for each link, and a new link replaced the old at any time.

**Fix.** A peer's new link is refused while messages from its last are not dealt with.

**Test.** `MeshTest.aPeerCannotHaveMoreOutstandingByCallingAgain`.

**Cost.** An honest peer that reconnects to a busy node may have to call twice.
