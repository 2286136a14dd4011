# history-15: on thin links that are full, the last page of long texts can take over two minutes

Found by a review, in what [history-14](history-14-blocks-wait-for-long-texts.md) had left. Mended in two attempts.

**How it shows.** The plan of seed 73002524 has four uplinks of 0.85 Mbit/s, a member who floods them with long posts, and a lost disk. Under 5 of the seeds 1 to 32, that node is not back two minutes after the healing.
In the three runs that were traced it then lacked only the texts of one page. No answer is wrong.

**Cause.** In those traces the flood's backlog is still being ordered 75 s after the healing, and fills the links. The node falls behind again, and takes five snapshots, the last at 88 to 108 s. Each makes it ask for its pages anew,
and an answer to an earlier question is dropped, even if it is whole. What is then left is a page of 1.3 to 1.5 MB. It comes in one answer from one peer, at some 30 KB a second. The other two send the same page beside it, since a peer is waited for only 5 s.

**The first attempt** helped, and did not mend it. All figures are simulated, on that plan.

| Step, each on top of the last | Misses the two minutes, of the seeds 101 to 124 |
|---|---|
| A question names the texts that are lacking. An answer ends at 64 KiB of them, and is kept at once. Only a full answer may leave one out, so a peer that withholds is still told apart | 5 |
| What a full answer left out is asked of up to four peers at once | 5. Of the seeds 201 to 224, 8, where the old code missed 9 |
| While the node is far behind, it fetches only the posts that its blocks wait for | 1 |

The first guess, that the long answers were the cause, was mostly wrong. The node took six snapshots in a row because no block had come for 3 s, while pages took half of what its peers could spare.
Of the test's own 64 seeds, which were not looked at before, three still wait for posts and one for the coding of history. Two honest peers spare some 20 KB a second together, and the flood writes more than that for 100 s.

With no answer over 100 KB, the lane of slow pages went: [699](../decisions/699-planted-bugs-that-survived.md) had found that no scenario needs it. The tests of pages that overflow a link's queue pass without it.

**The second attempt.** A trace of a seed that still missed showed 83 KB arriving every 5 to 12 s. That is longer than a peer is waited for, so most answers were asked for twice, and 11 KB of each were the page's records again.
The table gives when the run ended, for the seeds 401 to 496. The faults end at 15 s, and the deadline is at 135.

| Each by itself | Misses | Runs of 100 s or more | The longest, s |
|---|---|---|---|
| As it was | 1 | 16 | over 135 |
| Wait 5 s longer for any page | 0 | 1 | 104 |
| Answers end at 24 KiB, unless all wanted texts fit in 64 | 0 | 5 | 134 |
| **That, and what is left comes without the records, always in four questions.** Chosen | 0 | 0 | 98 |

Waiting longer is one line, but it would let a silent peer hold up a block for those seconds, on any link. What was chosen changes nothing for a usual page, which still comes in one answer.
On 160 other seeds, the test's 64 among them, the longest run took 94 s. A page of 256 texts of 16 KiB is 4 MB, so while peers can spare only 20 KB a second it would still take over three minutes.

**Test.** `FailedSeedsTest.andUnderOtherSeedsTheirTextsComeInTime` was expected to fail, and now passes unchanged. `OldPostsTest` bounds each answer's bytes, and forges one.
