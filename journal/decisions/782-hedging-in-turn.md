# 782: Hedging in turn

A node that acknowledges an action and then does nothing costs its member 0.7 s. The client then asked two more. With a third lying so, one action in 27 had to wait for a third try, and that was the p99.
Yet among 300 honest nodes half of all actions take over 0.7 s, and each sent two repeats for nothing.

Simulated: `withhold` at 100 nodes with the library, a peak of 8 s, one seed.

| After the first stall | p99, ms | Repeats an action where the median wait is 0.75 s, by arithmetic |
|---|---|---|
| Two at once | 2,540 | 1.1 |
| Three at once | 2,114 | 1.65 |
| Three, but only after a silence | 2,540, since these liars acknowledge | 1.1 |
| **Four, 150 ms apart** | 2,114 | 0.9 |

Where the whole network takes 1.2 to 1.6 s it sends four repeats in place of two. So the next pair waits twice as long as before.

**A first copy at a stuck node.** In `blip` at 100 busy simulated nodes, 15 actions were given up whose first copy lay at a node with 10 Mbit/s. Twenty others each refused one repeat, since a repeat is overdue only where it was seen before.
Asking one of them again would have needed a new rule. Instead the library now sends another first copy after 6 s, in place of 30, and doubles that.
