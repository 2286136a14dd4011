# disasters-1: A rescue's advice replaced the only copy of old history

**Found by** fresh disasters of the simulator: ten of 2,000 failed at `35922932`. None was repeated on real nodes.

**Cause.** If too few nodes have a current state, `lock` said to copy `data/ledger` from one that has, but not where to. The simulated operators copied it to every node. In seed 13000378 it came from a node that had just taken a snapshot, and replaced the only ledger that had the skipped blocks.

**Fix.** `lock` names the nodes that have a current state, says how many more need one, and says to choose those that lost their data. No command can guard a copy that is made by hand. `RescuePlansTest.nobodySignsUnlessMoreThanCanBeLyingHaveWorkedThePlanOut` holds the words.

**The simulator** now follows them. It had a fault too: a late node that took part in a rescue stayed down, while the others were expected to get its shards. It now starts, as `finish` says. We first took that for the whole cause, but starting the late nodes mended only one of the three seeds that we tried it on.
With both changes 13000345, 13000378, 13000673 and 13001048 pass. The last was not examined, and the first was not traced to its end. A second reader calls both changes looser, since the product only advises.

**The six other seeds.** 13001259, 13001576 and 13001960 [gave up signed blocks](v4-signed-blocks-given-up.md). 13000840 and 13001947 had [a cause each](../decisions/v4-disasters-of-every-version.md). 13001561 passed when it was run again.
