# k-10: lines behind a gap could not be imported

**Found by** reading [655](../decisions/655-a-review-of-shards-and-state.md).

**How it showed.** A vote to release left a gap in the blocks. Later lines that only an archive had never reached the shards, and went with that archive.

**Cause.** The import believes no archive's lines. It makes them from the blocks, and knew the accounts' chains only at the genesis.

**Fix.** If that fails after such a vote, it gets each account's chain by going back from the certified one, as a statement does. Every step is checked by its hash, so still no archive is believed.

**Test.** `ImportedHistoryTest.soAreTheLinesAfterAGap…`, which failed without the fix. Its votes are cast under the present version, with nothing sealed. No folder of version 1 with such a gap was tried.

**The first lines after the gap were still refused** once the archive was gone. We had blamed a period that could not be sealed, and built a seal over the part after the gap. The test failed with that too, and it was dropped:
periods are cut where a vote has let go, so those lines had been sealed all along. There were two other causes.

- A page that went back into an unsealed period was thrown away whole. It now ends there.
- To show that the older lines are not needed, a node offered only the block after the *latest* vote, which is too late for any earlier statement. It now also offers the first sealed block after those lines.

`alsoThoseOfThePeriodInWhichTheGapEnds` was expected to fail until then.

**What stays.** What a vote let go before the move lies before the first period, and stays only in archives. So does the rest of a period in which that vote left a gap. The vote allowed both losses.
