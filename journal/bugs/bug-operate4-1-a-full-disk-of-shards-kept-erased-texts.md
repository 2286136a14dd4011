# operate4-1: a full disk of shards kept erased texts

**Found by** a tester of the operators' tools, on four real nodes.

**How it showed.** One node's `data/shards` lay on a disk of its own, which filled up. Erased texts left the other seats, and stayed there. The node went on saying `serving`.

**Cause.** A seat deleted an old edition only once it had stored the new one. And it awaited only shards of which it counted as a holder, which such a seat never becomes.

**Fix.** After three failures to get the sealed edition, a seat deletes the parts of its older ones that have erased texts. That takes no room, and nobody counts on them. A period that its disk keeps refusing is awaited too, so the node is `filling in`.

**Test.** `ShardHoldersTest.aSeatWhoseDiskIsFull…`, which failed without the fix.
