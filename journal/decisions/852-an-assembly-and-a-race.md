# An assembly of 300,000, and a race for one slot

Both ran once, as real processes on one quiet machine of 32 cores, without added delays. Neither has run on 300 nodes.

## The assembly

    ./commons bench workloads/assembly.json --nodes 4 --node-cores 4 --state-gb 0 --beside assembly

Beside 8,000 other actions a second, a chair draws a roll of 300,000 and opens a [poll](850-polls.md), which took 10.6 s.
All then vote, through all nodes. The ballots are paced to end at 115 s, about 2,900 a second, so this shows that two minutes are enough, and not how few would do.

| Milliseconds | p50 | p99 | Longest |
|---|---|---|---|
| The others, 30 s before | 130 | 154 | 192 |
| The others, during the opening and the vote | 131 | 160 | 217 |
| The others, 30 s after | 127 | 151 | 187 |
| Ballots | 131 | 159 | |

The last ballot had its receipt at 115.1 s. The clients' own count of their receipts was 99,946, 100,217 and 99,837. So was the proved tally, and the listed ballots matched one by one.

## The race

    ./commons bench workloads/race.json --nodes 10 --member-factor 0.005 --rate-factor 0.05 --state-gb 0 --beside race

1,000 clients put one [record](851-records.md) with a fee, at the same moment, through ten nodes. One node withholds, one forges and one forks, and a third of the clients cheat too.
Each of 18 races had one winner, who owned the record, and one payment. From the third on, all 1,334 receipts came within 0.9 s. The others' p99 was 2.2 s while nodes lied, which fits their retry after 2 s.

On four crowded cores, eight more races also had one winner and one payment each, but a run's first took about 30 s.
The first of those two runs ended as broken, because the bench's own books did not know that a write can pay. They do now.
