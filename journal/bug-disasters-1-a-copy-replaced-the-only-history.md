# disasters-1: A rescue's advice replaced the only copy of old history

**Found by** fresh disasters of the simulator: ten of 2,000 failed at `35922932`. None was repeated on real nodes.

**Cause.** If too few nodes have a current state, `lock` said to copy `data/ledger` from one that has, but not where to. The simulated operators copied it to every node. In seed 13000378 it came from a node that had just taken a snapshot, and replaced the only ledger that had the skipped blocks.

**Fix.** `lock` names the nodes that have a current state, says how many more need one, and says to choose those that lost their data. No command can guard a copy that is made by hand. `RescuePlansTest.nobodySignsUnlessMoreThanCanBeLyingHaveWorkedThePlanOut` holds the words.

**The simulator** now follows them. It had a fault too: a late node that took part in a rescue stayed down, while the others were expected to get its shards. It now starts, as `finish` says. We first took that for the whole cause, but starting the late nodes mended only one of the three seeds that we tried it on.
With both changes 13000345, 13000378, 13000673 and 13001048 pass. The last was not examined, and the first was not traced to its end. A second reader calls both changes looser, since the product only advises.

## Open

- **13001259: a rescue gave up a block though one of its signers took part with its disk.** The signer had just caught up by fetched blocks, was cut off, and lost power, while all others lost their disks. By reading, a fetched block without positions is not [synced](bug-k-9-a-late-disks-list-is-incomplete.md), so its ledger fell back to before the start of its log. The fix to try is to sync those too, in `Ledger.begin`.
- **13000840:** after a rescue, two nodes wait for their shards of two periods while a seat is down. The cause was not traced.
- **13001561, 13001576, 13001947 and 13001960** were not examined.

`DisasterTest.openSeeds` has the first two, and is expected to fail.
