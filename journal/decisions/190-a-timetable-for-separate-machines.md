# 190. A timetable for separate machines

**The problem.** The check from outside had never met true power loss, or more than ten nodes. On one machine it waits for each
fault to take hold and for each node to come back. Separate machines share nothing to wait on, and the checker must still be told
who lied when, whose disk was new, and when no supermajority could meet.

| Option | |
|---|---|
| A server on each machine that takes the recorder's orders | Not built. It could not cut its own power, and it would be a remote shell. |
| Faults by hand, and only the splits told afterwards | What there was. It cannot replace a node or excuse a liar. |
| **One timetable, drawn from the seed, that all follow by the clock** | New keys are made beforehand, and the recorder votes them in on time. |

A timetable does not wait for stragglers: if a node is not back when the next bout begins, a third may be faulty. The record shows
how long each return took. In two runs on 31 machines the longest was 37 s, of the 38 s before the next strike.

**What failed.** The first run reported P5 broken 12,409 times. I had assumed that a late step delays only itself, but it shifted all
later ones, by 10 s in the end, and the recorder allows 3. So it believed half of the nodes dead while they still ran. The run was
not repeated: the same record was checked against the true times of the eight blows, with no slack (`check --apart`), which is 10.5
to 11.7 s each instead of 6. It kept every promise. In the second run no two steps shared a moment, and it passed as it stood.

**The benchmark's P5** excuses an outage if the nodes would be a supermajority without the liars, who may have been suspended. That
counted withholders, who never are: with three of ten withholding, a receipt from the six of a 6-to-4 split would have passed.
`TimelineTest` has that case. The excuse still goes by what may have happened, and not by the roster; the check from outside goes by
the roster of each receipt. No shipped workload has both liars and an outage.
