# Two defences hit the honest nodes that a round needed

**The problem.** When 99 of 300 nodes are killed, every round needs all the others. Simulated rounds then took up to 1.6 s, and a tenth of the
events were made 700 ms or more after their sources had come (`step_delay`). So nodes held enough sources, and would not choose them.

- A node that woke from its host's stall made an event for each round in its queue. Peers got those in a bunch, as they get a hoard, and shunned it.
- A suspect is chosen if a supermajority needs it. But `Tips` counted on the dead for another second, in each of the five rounds after the kill.
- Clients then repeated their actions, and the copies took no positions. A creator is wasteful if it wastes more than the creator at two thirds of the roster does
  ([order-15](../bugs/order-15-well-signed-junk.md)). The dead waste nothing, so that measure fell to the median of the living, and a round waited 400 ms for the worst of them.

**The changes.** All three are pacing, so none bears on safety.

| | Mechanism | Mutant |
|---|---|---|
| Drain | If the last round began over two beats ago, its events are over a beat late, and seats are spare, a node reads on until its inputs pause for 8 ms. A trickle of events can hold it for one beat at most | `events-for-rounds-that-are-over` |
| Pardon | After 200 ms a round counts only on creators that could be its sources. It still takes the least suspect, and no more than it needs | `rounds-count-on-the-dead` |
| Measure | Waste is held against the best supermajority *that is taking part*. So the absent and the wasteful together are never more than can be lying | `needed-creators-rationed` |

The third does not reopen order-15. Liars that fall silent leave an honest creator as the measure. Liars become the measure only when over a third are absent or lying, and the
limit on unchecked items ([order-3](../bugs/order-3-costly-items.md)) is as it was.

**What each gains.** Simulated, in ms, under seed 1, so differences of some hundreds may be chance. The machine was shared, which does not change simulated time.

    ./commons sim --scenario third-down --nodes 300 --peak-seconds 8 --client library --hosts busy --apply-micros 11

The hosts lost the shares of the processor that [880](880-three-hundred-real-nodes-after-quick-returns.md) measured, in place of `busy`'s own, and the final audit was skipped. The library was the one before it paced itself.

| | p50 | p99 | Step delay, p90 | Times found costly |
|---|---|---|---|---|
| Before | 4,112 | 5,439 | 697 | 4,405 |
| Drain alone, without asking whether events are late | 2,179 | 2,753 | 49 | 1 |
| Pardon alone | 2,114 | 3,244 | 0 | 0 |
| Measure alone, counting on a creator for five rounds | 4,096 | 5,702 | 689 | 3,716 |
| Measure alone, for two rounds, or until a round is overdue. Kept | 4,030 | 5,276 | 670 | 202 |
| All three, in their first forms | 2,195 | 3,064 | 1 | 0 |
| All three, as kept | 2,441 | 3,719 | 0 | 0 |
| Under seed 2: the first forms | 2,179 | 2,867 | 2 | 214 |
| Under seed 2: as kept | 2,130 | 3,064 | 0 | 0 |

Either of the first two removes the freeze. Both stay: the drain keeps a stalled node from being shunned, and the pardon covers a suspect of any other cause. The measure gains no time here that
one seed can show. It stays because the fixed client repeats whatever the nodes do, and it removes 95% of the wrong findings.

The kept form has the longer p99 under both seeds, by 650 and 200. Hardly a node stepped late in either, so that may be chance, which two seeds cannot tell.

The 75 waits that `sim --check` measures fell by 0.6% on average, so their limits are as they were. Three rose by over 4%: the p99 of `hoard` from 934 to 995, one of `weak-uplink` from 2,998 to 3,310,
and a healthy p99 of `liars` from 885 to 926. Five fell by as much.

What is left is rounds of 340 to 390 ms, which wait for the longest stall of any of the 201 hosts. A model of that alone gives 294.

**Wrong guesses.**

- The first measure changed nothing. A trace showed every finding within five rounds of the kill, which then took four seconds, with the dead still counted. Two rounds is the least that
  is sound: liars that nobody builds on can take the graph that far beyond an honest creator, and would otherwise be their own measure for part of every round.
- Switching off all findings of cost had given a p99 of 4,194 in a prototype, so the measure was expected to gain a second. It did not. Whether that was the seed or the last 202 findings was not traced.
- The first drain went by the round's age alone, and so also delayed every node after a round that was slow for all. `HoardsTest` showed that: the delay made one of its attacks miss its moment, so that no tip
  was passed over. That attack lands under six of eight seeds without a drain, four with the first, and five with the kept one. The test is unchanged.
- Pausing simulated nodes does not show the bunch: the counts were the same with and without the drain. So its test is `PacerTest`, and not a scenario.

No real nodes ran with these changes under faults.
