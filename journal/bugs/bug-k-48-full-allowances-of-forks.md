# k-48: 99 forkers with full allowances stop receipts for about 40 s

Open. **Found by** calculation ([620](../decisions/620-one-allowance-against-hoards.md)).

**Cause.** Each of 200 honest peers can be led to build on a fork of each of 99 liars, and every node must then fetch them all. With full allowances that is 0.9 GB for each link. The forkers then lose their seats.

**Tried, and not kept.** A node built on only 10 KB of another creator's unconfirmed payload. A longer event, such as one with a long post, then had to be confirmed by a poll. That needs no change to what peers accept.
Among 100 simulated nodes, with the library's client and one seed each:

| p50 / p99, ms | As it is | With 10 KB |
|---|---|---|
| `hoard-for-each 2x 41000b`, at 2% of the peak | 9,241 / 11,469 | 627 / 1,778 |
| `hoard-for-each 1x 9000b`, which fits the new limit | Not run | 2,507 / 4,817 |
| No fault, at 60% of the peak | 457 / 602 | The same |
| A partition of 3 s, at that rate | 4,325 / 5,571, and no poll | 5,603 / 6,914, and 2,532 polls |

So among 100 it halves an attack that liars can make once, and slows the recovery from a plain stall, whose events are full. Among 300 it would only take an allowance from 49 KB to 24, or the 40 s to 19.
No smaller limit can reach the promised 5 s there, since forks without any payload already take 7 to 9 s. That needs fewer forks, and not lighter ones.

**Test.** `WorstCaseForksTest.andAmong300`, expected to fail. It repeats the calculation from the limits.
