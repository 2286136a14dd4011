# k-10: lines behind a gap could not be imported

**Found by** reading [655](655-a-review-of-shards-and-state.md).

**How it showed.** A vote to release left a gap in the blocks. Later lines that only an archive had never reached the shards, and went with that archive.

**Cause.** The import believes no archive's lines. It makes them from the blocks, and knew the accounts' chains only at the genesis.

**Fix.** If that fails after such a vote, it gets each account's chain by going back from the certified one, as a statement does. Every step is checked by its hash, so still no archive is believed.

**Test.** `ImportedHistoryTest.soAreTheLinesAfterAGap…`, which failed without the fix. Its votes are cast under the present version, with nothing sealed. No folder of version 1 with such a gap was tried.

**What stays.** The period of lines in which a gap ends cannot be sealed, since some of its blocks are gone. Its later lines stay only in archives, and that case is expected to fail. A mend needs a seal that covers part of a period, and all seats to agree on where an archive's gap ends. It was not built. What a vote let go before the move lies before the first period, and stays only in archives: that vote allowed its loss.
