# 430. A hedge must not be carried twice

**The problem.** With the library's client, `slow-third` at 300 nodes was slower than with the fixed one. I expected the hedges after a stall to be the load, and meant to
make them a bare look-up. So I followed one action in 32 through the simulator, with a throwaway patch that noted each request, forward and event.

**What it showed.** A hedge after a stall is nearly free already: the action has been seen in an event, and is not carried again. It costs a signature and a receipt, 2% of a core at 300 nodes.
The load was *early* copies, sent before any event held the action. Each action was carried 1.32 times, and every node checks and applies each copy.

1. A sender that knew its node allowed it 50 ms. A lost packet or a collection is longer, and then the node was avoided, and each of a treasury's next actions went to two nodes.
2. A stall was held against the node even when the whole network was slow, with the same result.
3. A slow node passed its action on, its client repeated it after 300 ms, and only the repeats met at one forwardee.

**The change.** No silence counts before 300 ms. A stall counts against a node only if another then answers first, and it has given no receipt meanwhile. A node that lags treats every action as a repeat.

`./commons sim --scenario slow-third --nodes 300 --peak-seconds 10 --client library`, on the replica of b262b773, one seed. The steps between were not committed.

| | Copies carried, from a healthy / a slow node | p50 / p99, ms | Median node's cores |
|---|---|---|---|
| the fixed client | 0.99 / 1.01 | 2,048 / 3,113 | 2.26 |
| the library before | 1.25 / 1.53 | 2,425 / 3,293 | 2.82 |
| with 2 mended | 1.21 / 1.51 | 2,458 / 3,228 | 2.87 |
| and 1 | | 2,327 / 3,178 | 2.59 |
| **and 3** | 1.02 / 1.05 | **2,081 / 2,982** | 2.35 |

The rest is the network's own: from an honest event to the receipt took 1,827 / 2,690 ms. `third-down` went from 2,359 to 2,228 at p99.

**Not built.** A look-up in place of the signature check would save that 2%, and have nodes hold actions that nobody has checked. Asking three other nodes after 400 ms "unless you have seen it" would triple
a device's handshakes for every action of a healthy network, where the median wait is twice that.

## When to hedge a stall

In `liars` the tail is the clients of nodes that acknowledge and do nothing: they wait for their hedge, and then for the network. Since a late hedge is nearly free, it may come sooner.
`./commons sim --scenario liars --nodes 300 --client library`, on the replica of 05334214, one seed. The variants changed two constants, and were not committed.

| A new device waits | One that has learnt, at most | p99 of all | of those sent to an honest node | Requests for each of those |
|---|---|---|---|---|
| 1,000 ms | 2,000 | 2,998 | 2,195 | 1.5 |
| 700 | 2,000 | 2,851 | 2,040 | |
| 750 | 1,000 | 2,736 | 2,507 | 2.3 |
| **700** | **1,000** | **2,425** | 2,097 | 2.3 |
| 650 | 650 | 2,327 | 2,146 | 3.0 |

The network's own tail differs by 400 ms from run to run, so read the gap between the two columns: 800 ms while a device may learn to wait 2 s, and about 300 when it may not.
I had guessed that the first constant was the one that mattered. Nearly all refusals came from liars' nodes, so a refused hedge is now replaced at once.
What that gains is not known: the runs with it (2,933 for the chosen constants) were on a replica with a regression of its own, in which those sent to an honest node had 2,818.

**The cost.** Among 300 healthy nodes the median wait is about 700 ms, so up to half of all actions are now hedged for nothing. With the last row's constants `phones.json` made 2.5 requests an action,
and a node used 2.19 cores against 2.10, with no more copies and no longer waits. A phone pays for such a hedge with two handshakes.
