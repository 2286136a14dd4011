# 092. Who checks which signature

**The problem.** Signatures are a node's largest cost. Either every node checks every one, or the checking is shared and
vouched for. Both are built, and the setting `checking` chooses. BENCHMARKS.md has the commands.

**At 300 nodes sharing decides it.** One real node used 3.09 cores, of which 0.82 went on the signatures in others' events. Checking
everything it used 3.96 of its 4, refused 95,253 submissions, and carried almost nothing in its own events.

**At four nodes sharing fails when it is needed most.** Each node should check its own quarter and one other's, about half
a core of others' signatures. At 40,000/s it spent 1.4 to 1.6, which is nearly all of them. The likely mechanism: a node that is
short of processor time vouches late, so the others step in, so they are short of time too, and so it stays.

**What was tried, and failed.** One late vouch used to put a node on duty for 3 s; now it takes three in a short time
(`3cc1b91`). At 12,000/s on a crowded machine a node then checked 3,400 items a second and trusted 5,300, near the ideal. At
40,000/s it did not help: the one run after it was worse than the two before, on another machine and with other changes between.

**What to try next.** The pool checks in order of arrival, so the checks that others wait for queue behind those that are
merely a precaution. And a check that has not begun is never called off, though enough vouches may come before its event is
applied. Doing first-line duty first, and trusting up to the moment of applying, should make the state unstable. Both were built later: [146](146-slack-instead-of-a-cliff.md).
