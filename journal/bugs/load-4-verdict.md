# load-4: the runner said "every promise kept" when nobody was served

Found by a review.

**How it showed.** "0 of 80 receipted, 80 given up; ... every promise kept", with exit code 0, also under abuse and when honest nodes called every good signature bad.

**Cause.** P7 was checked only as "no node exits", a refusal was only counted, and the last line did not look at who went unserved.

**Fix.** P7 is broken if an honest action that fell due under abuse is given up, and P6 if an honest node calls a good signature bad. Otherwise an outage may be longer than a client's patience without a breach, so the exit code stays, but the last line then names the actions, reads and payees that went unserved instead of "every promise kept". It also says when the runner itself was over a second late.

**Test.** `VerdictTest`.

**Cost.** None. The runner's memory is load-10, and its archives load-11.
