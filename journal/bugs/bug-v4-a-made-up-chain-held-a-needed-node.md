# A made-up chain kept a needed node out of the graph

**Found by** reading [the needed node's way back](../decisions/v4-a-needed-node-comes-back.md), and shown in `NeededNodeTest`. It was never released.

While a creator's chain is due, none of its events from 16 rounds below that chain upwards is pulled singly. That was to last a second at most. But any event of that creator's with a missing self-parent has a chain asked for,
and each new chain began a new second.

1. The Byzantine nodes fall silent, so a node that had dropped out is needed. One of them has never sent it the events that all the others name.
2. That liar sends an event of a round to come every 50 ms, on a self-parent that does not exist. No two share a slot, so none proves a fork.
3. Nobody holds that chain. Whenever it is overdue, the liar's next event renews it before the next sweep.
4. The node never pulls the liar's real events, so it admits no honest one, and the network stands still.

Among 100 seats the node was still out when the test ended, after 5 s. Without the liar it takes 0.4 s at most.

| Option | |
|---|---|
| Put off each missing event only once | A hoarded chain shows one event at a time, and each would cost a second |
| Put nothing off once a chain has failed | The liar can deliver its made-up chain itself, an event at a time |
| **One creator's chains put pulls off for 2 s in all,** until none has been asked for in 5 s | Chosen. An honest return among 300 is down at the floor after 1.3 s (simulated). Later chains are still asked for, beside the single pulls |

A liar can thus still add 2 s to such a return. The mutant is `made-up-chains-put-off-pulls`.
