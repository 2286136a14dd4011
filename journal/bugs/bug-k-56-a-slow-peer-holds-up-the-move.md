# k-56: one slow peer could hold up a node's move for hours

Found by reading, in [move-1](move-1-the-last-blocks-on-one-disk.md).

**How it shows.** A node that missed version 1's last blocks fetches up to 256 of them before it starts. A liar that proved the move first could take a minute over each.

**Cause.** A peer kept its turn for as long as its blocks were sound.

**The first fix** took the turn from a peer that needed over half a second. A liar could still take a minute for each turn, or just under half a second for each block.

**Fix.** There are no turns. Each question goes to the peer that answered first last time, and to the one that has waited longest. Another joins after 0.5, 1, 2, 4 s and so on, and the first sound answer counts.

**Tests.** `MoveTest.aPeerThatGivesThemSlowlyLosesItsTurn` and `soDoesOneThatIsOnlyALittleSlow`.

**Cost.** Those blocks are fetched twice, or more often on a slow link.
