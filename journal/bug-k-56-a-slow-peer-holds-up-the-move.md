# k-56: one slow peer could hold up a node's move for hours

Found by reading, in [move-1](move-1-the-last-blocks-on-one-disk.md).

**How it shows.** A node that missed version 1's last blocks fetches up to 256 of them before it starts. A liar that proved the move first could take a minute over each.

**Cause.** A peer kept its turn for as long as its blocks were sound.

**Fix.** A peer that takes over half a second for a block loses its turn. The block is kept, so a network in which all links are slow still moves.

**Test.** `MoveTest.aPeerThatGivesThemSlowlyLosesItsTurn`.

**Cost.** 0.2 s more for each slow block. A liar can still take a minute for each turn that it gets, or half a second for each block.
