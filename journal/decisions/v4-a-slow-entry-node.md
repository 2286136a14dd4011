# A slow entry node

**The problem.** A tenth of rented hosts lose 40% of their processor. The network no longer waits for their ledgers, but their own members might: the simulator's
slowest 2% spent a second in applying.

**The method.** All figures are simulated, with `--client library --hosts throttled`. A throwaway patch printed each action's nodes and its wait. They are of the busiest phase.

| Name | Options |
|---|---|
| Peak | `--scenario peak --nodes 100 --apply-micros 11 --peak-seconds 8` |
| Heavy | `--scenario peak --nodes 52 --rate-factor 0.1 --member-factor 0.1 --apply-micros 150 --peak-seconds 20` |
| Crashes | `crashes.json`, `--nodes 52 --rate-factor 0.1 --member-factor 0.1 --apply-micros 110 --time-factor 0.5` |
| Overload | `overload.json`, `--nodes 16`, the same, but `--time-factor 0.3` |

## Who the slowest 1% are

| First sent to a node that | Peak, seed 1 | Crashes, seeds 1 to 3 |
|---|---|---|
| loses over 35% of its processor | 53% | 5 to 11% |
| was killed, paused or slowed from 1 s later to 1.5 s before | | 40 to 42% |
| had been slowed for longer | | 20 to 26% |
| is well | 46% | 16 to 27% |
| The p99 of all, ms | 847 | 977, 869, 930 |
| **The p99 of those sent to a node that is well** | **819** | **853, 803, 837** |

So a client that always knew where to go would gain 3% at the peak, and 8 to 13% with crashes.

**The second in applying was not a member's wait.** The stages of the peak's slowest 2% add up to 1,658 ms, and no client waited longer than 1,335. A node times an action until its own
ledger has it, also when [a peer's receipt](543-a-slow-nodes-members.md) or another node has answered long before.

**Gateways fed the nodes that they knew to be slow.** One that had left its usual node sent all its controls there, ten actions a second, and a slow spare kept its turn among the three.

## The options

The p99 in ms, for each seed. Any change to a client gives the network another course, which moves one run's p99 by up to 10%.

| | Peak | Heavy | Crashes | Actions sent to long slowed nodes |
|---|---|---|---|---|
| Before | 847, 1,000 | 751, 839, 941 | 977, 869, 930 | 848, 825, 802 |
| The usual node gets one trial in 128 actions | | | 1,016 | 400 |
| **And controls pass over slow spares** | 864, 996 | 728, 806, 737 | 885, 903, 938 | 428, 325, 472 |
| Alone: a node lags from 60 ms or a tenth, not 200 or a third, by one sample in 100 ms | | 728, 848 | 939, 913, 941 | 945, 759, 854 |
| Both (ec4f5118c) | 877 | 702, 784, 738 | 951, 943, 908 | 457, 403, 404 |
| Also: idle clients steer, a copy's wait counts against the first node, and copies avoid slow nodes | 830 | 715, 747 | 860, 910, 978 | 238, 215, 210 |

**The controls' rule stays.** It halves what slowed nodes are sent, and takes the mean of Heavy from 844 to 757. The other gains are within the noise. Controls are ten a second at any rate,
so they matter to a gateway of 77 actions a second, as in Heavy, and not to one of 400, as in Peak. Among 300 nodes the mean gateway has 133.
With only four nodes a slow one keeps a third of the controls, for want of a better.

**The narrow margin was removed.** I had expected most from it. By itself it gains nothing, and at the peak 22% of actions left their usual node, against 6%.
The last row's three parts were not measured apart, and are not built.

An overload is no worse: 6,253, 6,060 and 4,965 before, and 6,121, 6,036 and 5,151 after, with 66 and 69 copies for a hundred actions. At 31 nodes and a tenth of the rate, in one seed,
`liars` went from 967 to 947, and `slow-third` from 1,340 to 1,307.

| Not built | Why |
|---|---|
| A lagging node refuses at once | It already fetches a peer's receipt once it is 200 ms behind. A refusal costs a copy, and could win no more than the table's limit. |
| Steering by what nodes report | The same limit, and a liar would report what draws clients. |
| Copying what a node has taken as soon as it is found silent | Such an action now waits for its own clock, up to 1 s. This is the largest group that is left, but only while the usual wait is well under a second. |

## What is not known

Nothing here ran among 300 nodes, real or simulated. The worst real host ordered in 1,321 ms against a typical 443, while the simulated ones' receipts came only 100 to 200 ms late.
So steering may be worth more there.
