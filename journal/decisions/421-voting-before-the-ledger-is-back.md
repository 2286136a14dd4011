# 421. Voting before the ledger is back

**The problem.** A node should vote within 3 s of waking from a pause of 15 s, and within 10 s of starting after 30 s away. At the peak the first has missed 80 MB of blocks and the
second 230, on a link of 25 MB/s, and its floor rose only with those blocks. In the simulated `crashes.json` at 300 nodes (`b262b77`) the killed nodes signed again 30 to 40 s after their restart.
The paused ones were still out when the slow fifth began, so the slow nodes were needed, and p99 was 11.9 s.

**What was built** (`aed9483`, "Vote before the ledger is back, and relay clients' requests meanwhile"). The floor follows the height that more peers claim than can be lying; [RECOVERY.md](../../docs/ARCHITECTURE.md#catching-up) has the argument.
A certificate would prove no more than that, and costs a round trip. All figures are simulated, one seed each; the losers were switches in a working copy, and were not committed.

`./commons sim --scenario wake --nodes 300`, seconds from waking, median / last:

| | Votes | Has its state | Events pulled |
|---|---|---|---|
| blocks first | 11.6 / 17.6 | 12.7 / 18.0 | 1,117,000 |
| vote first, and wait for the floor to pass what it lacks | 5.5 / 5.9 | 11.2 / 16.8 | 157,000 |
| **vote first, and pull that** | 3.9 / 4.9 | 12.0 / 17.4 | 850,000 |

At 100 nodes it votes after 2.7 / 2.8 s, and at 31 and a quarter of the peak after 1.4. **At 300 the aim of 3 s is missed.** Where the time goes was not measured. By reading, the node first handles the six seconds of gossip that came before its links
were closed, and must then admit eleven rounds of 600 events.

**The state comes no sooner.** Only the skipped blocks are fetched, but gossip takes half of the link meanwhile. And a certificate needs 2f + 1 nodes with their state, so that is what `crashes.json` waits for.
What helped there was another choice. A third killed for 30 s of the peak, at 100 nodes, in seconds from the end of the fault, of which the simulated start takes 11:

| | Votes | Has its state | p99 of the others' clients, ms |
|---|---|---|---|
| a snapshot beyond a million actions, as before | 37.9 / 51.4 | 37.9 / 50.8 | 1,434 |
| the same, voting first | 12.8 / 16.8 | 40.8 / 54.0 | 1,368 |
| blocks | 25.9 / 45.2 | 26.0 / 46.1 | 1,393 |
| **blocks, voting first** | 13.8 / 18.7 | 28.4 / 45.2 | 1,671 |

The hot state has grown to 200 MB, a snapshot's blocks must still be applied afterwards, and blocks are applied while they come. So the limit is now 2.5 million actions.
**It has a price:** voters whose links are full are late more often. Seven times as many elections took an extra round, and the others' p99 rose by a fifth in that run.

At 300 nodes (`--scenario third-back`) they vote after 16.9 / 23.1 s, so 6 s after the median one has started, and have their state after 34.9 / 54.9.

**`crashes.json` at 300 nodes**, fixed client, with that day's other changes to gossip too: p50 1,318 and p99 3,719 ms. By the p99 of the actions due in each second:

| | s |
|---|---|
| a third down | 3.3 to 3.9: a retry after 2 s, and then a slow round |
| they come back | 1.5 to 3.4 |
| the busiest fifth paused | 2.9 |
| they catch up, and a fifth turns slow | 3.7 to 4.5 |
| the slow fifth alone | 2.9 |

The slowest killed node had not caught up when the pause began, so there is little to spare.

**Wrong guesses.**
- That a raised floor can do no harm. Every node can lose its newest certificates with its power, and then needs this node for blocks whose events it has skipped (`VoteFirstTest`). To rebuild the graph in
  memory would have lost own events that only the log holds, so the node starts again.
- The room for waiting rounds was first counted as the buffer counts events, by twice their full form. At 300 nodes every returner gave up after ten seconds. It then counted copies and junk, which one liar could have used.

**Liars** ([243](243-a-holder-that-does-not-hold.md)). A liar that lets a round pass now and then no longer holds a needed node up: `FirstSenderTest` has it. With a fifth of 100 nodes withholding everything, a node that was paused
for 15 s had its state back about 2 s later than without them, when it took 12.
