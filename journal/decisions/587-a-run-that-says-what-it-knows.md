# 587. A run that says what it knows

**The problem.** On 300 real nodes, `fleet drive` wrote nothing until its check ended, and the check waited for any node that still crawled. One run's record was lost, and the other checks were cut short.
A simulation that gave up 922,986 of 968,214 actions exited with 0. And with two nodes of four paused most of the time, `doctor` found nothing wrong.

| Decision | Instead of | Why |
|---|---|---|
| The record is written before the check, and again after it | A second file for the waits | `fleet merge` then needs no second format, and takes a record from a machine that was killed |
| A promise that was not checked is `null`, and exits with 4 | `false`, as before | A starved node that is still catching up has broken nothing. One that has stood still for two minutes has |
| Unserved clients exit with 3 | 1 | A script can still tell them from a wrong answer |
| Random seeds do not fail for unserved clients | | They draw outages that outlast their clients' patience |
| The stages' p50 and p99 come from the nodes' histograms, now of 21 buckets | A trace | The runner already reads `/metrics` each second. A figure is good to within its bucket, which is 20 to 50% wide between 50 ms and 3 s |
| A client machine counts the seconds in which it is over 85% busy | Only late requests | The real ones were full at 3.5 of 4 cores |

**Who is slow.** A node times each seat's signature of each block. Measured from the certificate, the two paused nodes would be on time, since every certificate waits for one of them. Measured from the first signature,
a liar could make everybody late. So lateness counts from the moment at which more than a third have signed. With two of four real nodes paused for 85% of each second, `doctor` named those two, at 697 and 703 ms, and the others had 0.
`SeatWatch` stands outside the replica, so it cannot change what a node does.

**Not tried.** None of this has run on separate machines yet; `FleetTest` runs it on one.
