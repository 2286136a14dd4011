# history-14: a returning node's blocks waited for long texts, and it fetched each text again and again

Found by a fresh seed, 73002524.

**How it showed.** Four nodes had been told an uplink of 0.85 Mbit/s, and a member had filled two pages with long posts. Two minutes after the healing, the one that had lost its disk still said "older posts". The same plan failed under 9 of 16 other seeds.

**Cause.** No block can be applied without the records of the page that is not full yet, and those came only with all its texts. That took over 30 s, so the node needed a second snapshot, by when the page was longer.
And for one text that it lacked, it fetched the whole page once more.

**Fix.** A question for a page names the first text that is wanted. Of the open page a node first asks for the records, which come with the texts only if those are under 32 KiB.

**Tests.** `OldPostsTest.noBlockWaitsForLongTextsAndNoTextIsFetchedTwice`, which was seen to fail before, and `FailedSeedsTest.seed73002524...`. The seed now ends after 53 s.

**What is left.** The plan still misses the simulator's two minutes under 2 of those 16 seeds, both times waiting only for older posts. A page of texts comes from one peer, which here can spare some 10 to 40 KB a second. That costs time and no answer, and is [history-15](history-15-long-texts-on-thin-links.md).

**Cost.** A question for a page may be two bytes longer. An open page with over 32 KiB of texts takes two questions, and its records come twice.
