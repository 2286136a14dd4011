# attack5-2: A copy from a backup signed beside its original

**Found by** a tester of the fix of [attack3-2](bug-attack3-2-a-copy-took-the-old-key.md), on five real nodes. A node was started from the manual's backup, or from a `cp -R` of the running folder, while the original was signing. The seat was convicted in three runs of three.

**Cause.** Only a node whose disk looked current listened for its original. We had spared the others the wait, so that a restore would be quick.

**Fix.** `DoubleSignGuard` lost that condition. Any node of which a peer holds a newer event listens for 15 s, and halts at an event that no former self can have made.

**Tests.** `DoubleSignGuardTest.soDoesACopyWhoseDisk…` and `ComingBackTest.norUntilItHasListened…`, seen to fail without the fix. With both kinds of copy, the tester's script now ends with the copy halted and the seat sound.

**Cost.** A node that is back on an old or empty disk while its peers still hold its last event votes and answers 15 s later. It counts as faulty for that time.

Four cases of `ComingBackTest` give a node less than 15 s to come back. They now run without the listening, with their times and assertions unchanged. Two of them test the rule of three rounds, which the wait would hide. The random seeds, the disasters and all real nodes run with it.
The other two also run with the listening. With its old time `oneThatListensFirstServesAsSoon` is expected to fail: that node signed until the moment of its loss, just as a running original would have.
`RecoveryTest.nothingIsLostWhenEveryDisk…` can listen four times, and takes 157 s of its 240 in CI.

The simulator's twins skip it too. They start from the original's disk again, and not as restored, so they fork at once and go on in a stall.

**What stays.** Two copies that start at the same moment, or of which one is cut off while the other listens, can both sign. Each then hears just what it would hear if it were alone. The listening also ends with its epoch, and begins again only if the original is heard of in the next.

**What the listening broke.** A node also put off the repair of its shards for those 15 s. In `LedgersBehindTheirLogsTest.alsoIfThatNodeLacksTheBlocksWhichWereReleased` the others then lost theirs, and eight periods stayed unsealed. Repairs now begin with the listening, and that test passes unchanged.

**It also stalled the network for good,** if a disk of seven was replaced every 5 s. Three nodes listened at once, and those that lost their disks in that stall never got past their former selves.
A node now stops listening once the graph has stood still for 2 s, if its newest event is three rounds below every peer's first answer. It still signs only from H + 3 on.
A stall alone would not do, since a copy can cause one by taking its original's links. Silence alone would not do either: a slow original may yet be heard, and while the network moves the wait harms nobody.
The price is that a copy signs if its original was already silent and the network stalls, where before the original had 13 s more to show itself. One liar's low answer brings the whole wait back.
`alsoIfTheNextGoesWhileItListens` was expected to fail until then, and `DoubleSignGuardTest.aStallEndsTheListening…` has the bounds.
