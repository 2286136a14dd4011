# 540. The pledges stopped honest nodes

**The problem.** On 300 real nodes at `b1de3a53`, `crashes.json` gave up 3.7 million of 5.6 million actions. A minute after the last fault nearly every node said `serving`, and rounds took 11 to 19 s.
`b8db2d5`, which had no defence against hoards, gave up none. That defence had been run only at 31 nodes. `blip.json` is the shortest case: at 300 simulated nodes it gave up 922,986 of 968,214.

**The loop.**

1. A node builds on one pledge of a creator's unconfirmed events, which is 165 KB among 300. The creator counted only its payload, and its peers the headers too. With deep mempools one slow round overdrew it, and 98% of nodes passed over honest tips.
2. Only polls then confirm tips. One costs 3.6 MB, and the pause after it was worked out once, when the link was fullest.
3. A straggler asked for ancestors, and its peer pledged all that it had built on, though it listed only 128 events. Six stragglers used up 93% of everybody's pledges.
4. That room came back only with pruning, ten rounds later.

**The mends** (`d34ee2d4`). Each figure is one run of 300 simulated nodes: 1,500 posts of 4 KB a second, a partition of 10 s, and six nodes at 10 Mbit/s.

| By itself | Receipts a second after the healing |
|---|---|
| nothing | 30 |
| a creator counts its chain as its peers do, and keeps eight steps in reserve. Without credit it carries nothing, and makes few events beyond its steps | **2,623** |
| only the page that is sent is pledged | 274 |
| the pause after a poll follows what the link has to spare | 274 |
| all three | 2,623 |

The first is the cure. The other two stay, since they take away steps 2 to 4 if something else should start the loop. At 100 and 200 nodes that load never collapsed, and there the three cost 4 to 6% of the draining rate.

**A stall also closed the release window,** which took the wait for a quorum for the ledgers' lag. Now it reopens it. On five real processes, partitioned for 35 s, that alone raised the receipts of 2 to 7 s after the healing from 693 to 5,055 a second.

With all four, `blip.json` gives up nothing, with a p99 of 9.4 s, and a healthy peak of 12 s has a p99 of 1,012 ms. `AvailabilityTest` has the first two rules. Only a run at 300 nodes shows the loop itself.

**Not settled.** The real logs had no counts of pledges, so that this was their cause is inferred from matching rounds and traffic. Whether liars can use up the reserve with long elections was not tried.
