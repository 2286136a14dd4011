# known-4: a member whose copies were all repeats was never served in an overload

Known from the project's own runs, and listed by a review.

**How it showed.** `long-run.json` gave up 551,000 actions on a crowded machine, nearly all while the busiest node was down. That node is the first for 29% of the members, and the runner's `fixed` client
calls every later copy a repeat. The runner was then ended for lack of memory (load-10).

**Cause.** A swamped node refused every repeat, and a late line refused its own, on the guess that another node held the first copy. Nothing ever questioned that guess. At the door a proxy's repeats had a thirty-third of its turns.

**Fix,** in two parts.
- The refusal of all repeats is gone. While a node is swamped, a line of repeats is refilled only once it is empty. So another co-op's flood has nobody's repeat refused, and a storm is taken only as fast as its share leaves.
- That alone is a lottery among the storm's copies. So the door notes when each action was first repeated (`RepeatLog`). If it still comes after the age of the node's queue, it is *overdue*,
  and is let in as a first copy is, at the door and by the mempool. The nodes still merge its copies.
  Each address has a wait of its own. A tester showed, on a scripted node, that a liar which had the action could otherwise use up its turn and hang up (`RepeatLogTest.norDoesAnotherSendersCopy`, which fails without it). One behind the member's own address still can.

Of the time that actions stood at the door, 30 s at most count toward that age. The first form of the fix believed any, so a client that kept one action standing there could have put off everybody's repeats.

Taking every repeat would be simpler, but each node would then check and hold every waiting action.

**Tests.** `OneCoopsFloodTest`: its expected failure passes unchanged, and a new case has the member in the flooding co-op. `OverloadStarvationTest.aClientThatOnlyRepeatsGetsInOnceItsCopyIsOverdue` has the real door,
with the lane for repeats full. `RepeatLogTest`. Each was seen to fail with its part taken out. In `BacklogTest` the case that asserted the refusal of all repeats is replaced by two: one with the same steps,
for a line in which a repeat waits, and one that holds a storm to a fifth of what leaves. Both fail if the refusal is merely removed.

**Simulated,** four nodes, one seed each. The first case is `overload.json --rate-factor 0.1 --member-factor 0.1 --time-factor 0.5 --apply-micros 190`. In the second the busiest node is down,
and 1,250 actions a second are offered for 150 s, with `--apply-micros 760`.

| | Given up | p50 / p99 / longest, s | p99 of those sent to a healthy node | Carried for each action | Cores |
|---|---|---|---|---|---|
| a burst, before | 0 | 4.7 / 27.8 / 30.7 | | 1.006 | 1.89 |
| after | 0 | 5.2 / 27.0 / 28.7 | | 1.015 | 1.92 |
| a node down, before | 606 | 18.4 / 82.8 / over 90 | 43.3 | 1.045 | 1.29 |
| after | 0 | 19.4 / 54.0 / 62.4 | 51.9 | 1.026 | 1.31 |

[Journal 491](../decisions/491-the-loads-run-again.md) has the runs on real nodes.

**Cost.** A hash of each repeat on the I/O thread, and up to 16 MB. In a storm up to a fifth of what a node takes are repeats, whose signatures are checked twice. Such a member may still wait twice as long as others.
A flood of forged repeats can make the log forget, if it brings four million within the age of the queue; the first part is then what is left.
