# order-5: a hoard that was larger than one sender's room in the buffer stopped the network for good

Found by a review. A twin of [order-2](order-2-a-hoard-beyond-a-sponsors-means.md), which has the design and the cost.

**How it showed.** Ten liars of 31 showed one honest node a line of 28 MB, and fell silent. Five of 100 gave each of 45 nodes 8 MB. No round ended again.

**The cause.** Ancestors came only from the top down, and all had to wait in the room of the one honest sender before the lowest could be admitted.

**The fix.** A node builds on no more than a pledge of each creator that others may lack, and a peer that is stuck gets that from the bottom up, so that nothing waits. Dropping awaited events from a full room would only have moved the limit.

**Tests.** `HoardLargerThanTheBufferTest`, `OneLiarsHoardTest.andSoIsAHeavyOne`, and `FewLiarsManyHoardsTest`, which is kept out of CI and runs with `-DexcludedGroups=none -Dhoards=all`. They are the first cases, and all three pass.
