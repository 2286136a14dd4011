# False outlines cost their sender nothing

**Found** by reading the code of [outlines](../decisions/v4-coming-back.md) before it was merged, and then shown in the simulator. No answer was wrong, since a filled body is checked by its hash.

An outline that cannot be filled proves no lie: a forgery among the round's events may have a good action's tag, and the rounds ordered beyond an epoch's last are void. So nobody was blamed, and the node
asked for the whole block. A liar who answers at once therefore stayed the quickest source. In `OutlinesUnderAttackTest`, two liars of ten flip one bit of each outline that they serve.

| Seeds 1 and 2, simulated | Outlines that could not be filled |
|---|---|
| Before | 140 and 215, which is a third and over a half |
| After | 14 of 405, and 16 of 393 |

**The fix.** The node remembers the hash of the useless outline. When the true block has come and been checked, it makes that block's outline, and blames the sender if the two differ. That is exact.

A small penalty for every useless outline was the other option, and was not built. One Byzantine creator could then put all honest sources into debt, and so would every change of roster.

The lean bodies have no such gap: a malformed one is filled to an empty body, which fails its check.
