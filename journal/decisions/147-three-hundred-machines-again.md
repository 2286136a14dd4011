# 147. Three hundred nodes hold the peak, and what still does not hold

After [145](145-each-action-once.md), [146](146-slack-instead-of-a-cliff.md), [170](170-a-third-comes-back-at-once.md) and
[180](180-a-fixed-heap-touched-in-advance.md). [362](362-the-benchmarks-up-to-b8db2d5.md#300-nodes) has the figures. These are the bottlenecks in
the order met, first in `crashes.json` on 31 machines.

1. **Rejoining took 50 rounds.** With ten dead, the rest held 41,000 a second. The ten were restarted at second 60 and heard gossip from 80,
   but had not rejoined by the pause at 100, so the network stalled. The graph's depth is now 24. The price is that an event goes stale
   sooner, and its actions are sent again. A second floor, for signing alone, would not have helped: certificates need nodes that order.
2. **Old queues stayed old.** After the stall only 13,000 to 50,000 a second were carried, on full processors. Retries had queued for 20 s, so
   most had been applied meanwhile, and an old receipt has its whole block hashed again. A repeat is now refused after 250 ms in the queue,
   and four times as many receipts are cached. The next run gave nothing up, and had caught up 20 s after the last fault.
3. **Catching up filled the donors' links.** Rounds still fell from 3.5 to 1.4 a second. We blamed the depth first. The likelier cause is
   that receipts, 45 Mbit/s of them, were not counted against the link: the busiest donor sent 138 to its peers besides. Reserving room for
   good (65% for peers instead of 80%) made the simulated returners serve after 24 s instead of 18, so clients are counted as they come instead.
   That was not run again at 31 nodes.

Then 300 nodes. The peak held at the first try, with p99 1.39 s on 1.7 cores.

**How much of that is the code is not known.** These nodes ran two to a machine of 8 cores, on a test network that lost no links, and the
collapsed runs had neither advantage. The old code was not run on the new layout. Checks had been the largest cost then, and have about halved.

4. **Seven honest nodes halted among 99 liars**, with "comparison method violates its general contract". `Intake` sorted orphans by budgets
   that fill with time, and the real clock moved during the sort. No simulation could show it, since there time stands still within a step.
   Two more comparators read the clock. So the node now does as the simulator does (`SteppedClock`), which ends the whole class of bug.
   The same run then kept every promise.
5. **The probe asked for a receipt that the node had skipped.** In `crashes.json` 31 probes never ended. The twelve such nodes whose metrics were
   kept had all restored a snapshot, and were answering "outcome unknown" ten times a second. A node that takes an action, falls behind, and passes
   that block by snapshot rightly says "ask another" ([112](112-what-a-node-may-say-after-coming-back.md)).
   The probe now signs a fresh action each time. The diagnosis rests on those metrics, and the run was not repeated.

## The miss

`crashes.json` slows 60 nodes ten seconds after 60 others wake from a pause. A woken node fetches 15 s of blocks and then listens for 24 rounds,
about 9 s, before it orders. Until then it counts among the faulty, so more than 99 were, and rounds all but stopped for 25 s.

**To try next.** Let a certified block commit to each creator's newest ordered event. A node could then resume from that block and the last
three rounds, as the starting design suggested, instead of holding the elections again ([001](001-resume-from-a-round-number.md)). Forks make that
frontier more than one event for each creator, which is why it was not built in passing. [148](148-eight-rounds-deep.md) found a smaller change.
