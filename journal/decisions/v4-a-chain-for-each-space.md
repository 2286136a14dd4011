# A space's actions are chained in their receipts

**Problem.** A Byzantine node could leave a post, an erasure or a booking out of a space's feed, and neither library could tell ([k-31](../bugs/bug-k-31-a-feed-left-entries-out.md)).

| Option | Why not |
|---|---|
| A hash chain in the record, as an account has | A follower who resumes at a position needs the chain's value there. For accounts the stored lines give it. Spaces would need such a store too, in nodes, shards and archives |
| A count of the space's actions | The same: nobody keeps the count at an old position |
| **Each outcome names the position of the action before, and the record the last** | Chosen. The block's actions root proves each link already, so it costs no hash and no store: nine bytes in a receipt, and up to seven in the record |
| The last position in the space's tree | A post touches no tree today, and would have to be rationed like a join |

**Old libraries.** The link lies where a pay run's row has its salt, which every release reads and hashes without asking what it means. So an old program still posts, and follows an account that posts. It cannot read a space's record, which has a new flag.

**Erasures.** An erasure names only its post. Without its space, a follower cannot tell a missing link from the erasure of a foreign post, which old nodes sent to all. So its outcome names the space. That also spares the node a read of the disk, and ends that leak.

**Holding back.** One space's feed needs no read: each link vouches for the gap before it. With several subjects, an entry waits until every other space is known to have nothing before it, by its record or by its next link.
The first sketch delivered at once, and noticed a gap at that space's next action. By then later entries had been given, and the feed could not go back. The price is memory while catching up past a long silence of one space.

**Tests.** `FilteredFeedTest` and `web/browser/feed.test.ts` put a relay before real nodes that drops a post, and then an erasure. The Java test fails with the check of the links taken out (the mutant `space-feed-unchained`).
