# 145. Each action enters the graph once

**The problem.** A network that was a little too slow did not stay a little too slow. Waits passed 2 s, every client sent its action
to four more nodes, and in 20 s the graph carried 1.7 million items to apply 620,000 actions ([097](097-three-hundred-machines.md)).
With a third of the nodes down the same happens without any slowness: a third of all actions are retried, at 2.7 live nodes each.

**Three causes**, found by reading with those figures in hand.

1. *The memory of what the graph had carried was leaky.* It was a table of 2^18 places, one item to a place. At the peak 26% of the
   items are overwritten within 2 s, which is just when the retries come, and since the place depends on the action alone, all four
   nodes have forgotten the same ones. Rows of 16 places now forget their oldest item, after about 12 s. Our wrong guess had been that
   "a wrong answer costs only a copy": it cost four, and each copy made the table forget faster.
2. *A node that follows blocks sees no events*, so it handed on every retry, and carriers took them without looking. A third of the
   nodes are in that state after a mass restart. Carriers now drop what they have seen, unless the sender insists.
3. *Four copies that arrive at the same moment* cannot be seen in any event yet.

**Options for the third.**

| | Copies carried | Cost |
|---|---|---|
| Wait a random time, then look again | about 1.7 with waits of up to 1 s (estimated, not built) | half a second for every retry |
| Hand every action to a carrier drawn from its bytes | 1 (not built) | a wide-area hop and a packet for *every* action, and a lying carrier in the way of a third of them |
| **Do so only when the client says that it is repeating** | 1 | a hop for retries; one more kind of request |

The client's word is only a hint. The action's bytes are the same, a client that never gives it gets the same answers, and one that
always does pays a hop. The Java library and the benchmark's clients give it from their second attempt on.

**Measured**, before (`425c2b1`) and after (`caa9f31`), in the simulator:
`./commons sim --scenario third-down --nodes 31 --peak-seconds 10`, one seed.

| | Before | After |
|---|---|---|
| bytes received per action byte | 1.49 | 1.10 |
| signatures checked, all nodes | 9.4 million | 6.2 million |
| items carried per action | not counted | 1.03 |
| p50 / p99, ms | 1,313 / 3,645 | 1,262 / 3,603 |

The simulator's processors are free, so its waits hardly move. What the saving buys on real machines is in
[147](147-three-hundred-machines-again.md).
