# operate3-1: a failed repair wrote zeros over a sound shard

**Found by** a tester of the operator's tools, on four real nodes.

**How it showed.** One node's disk of shards died. Two others' were unmounted for 25 s, and came back whole while their peers were paused. Both replaced eight sound files by zeros, and eight periods were lost.

**The cause.** A repair read its file first, and found none. When its fetches ended, seconds later, it wrote what it had, even if that was nothing. Putting a backup back under a running node could lose the same race.

**The fix.** A repair that has gained no shard writes nothing. Any other reads the file again, and puts only its verified shards into that. The other writers of parts wait for no peer between reading and writing.

**The test,** `ShardHoldersTest.aRepairThatFailsLeavesAloneTheFilesThatHaveComeBackMeanwhile`, failed without the fix.

**Left.** Reading and writing are still two calls. A file that comes back between them loses the shards that a partly successful repair could not get.
