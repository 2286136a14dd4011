# history-15: on thin links that are full, the last page of long texts can take over two minutes

Found by a review, in what [history-14](history-14-blocks-wait-for-long-texts.md) had left. **Open.**

**How it shows.** The plan of seed 73002524 has four uplinks of 0.85 Mbit/s, a member who floods them with long posts, and a lost disk. Under 5 of the seeds 1 to 32, that node is not back two minutes after the healing.
In the three runs that were traced it then lacked only the texts of one page. No answer is wrong.

**Cause.** In those traces the flood's backlog is still being ordered 75 s after the healing, and fills the links. The node falls behind again, and takes five snapshots, the last at 88 to 108 s. Each makes it ask for its pages anew,
and an answer to an earlier question is dropped, even if it is whole. What is then left is a page of 1.3 to 1.5 MB. It comes in one answer from one peer, at some 30 KB a second. The other two send the same page beside it, since a peer is waited for only 5 s.

**Fix.** None was built. A page's texts would have to be asked for in parts, from several peers, and kept part by part. That changes the peers' messages, and the rule by which a peer that withholds a text is told from one that lacks it, on which no text being lost rests.
To wait longer for a peer that keeps sending would let a liar hold a page back.

**Test.** `FailedSeedsTest.andUnderOtherSeedsTheirTextsComeInTime`, which is expected to fail.
