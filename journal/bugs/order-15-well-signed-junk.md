# order-15: at the peak, one liar's well signed junk made the median wait nine times as long

Found by a tester. It is what was left of [order-3](order-3-costly-items.md).

**How it showed.** One liar of four filled three events a round with one good payment, repeated. In the simulator, at 40,000 actions a second and under one seed, the median wait was 7.3 s, and 0.8 s if those events were empty.
On real nodes that were nearly idle it was 0.7 to 1.4 s, for 0.13. No answer was wrong.

**The cause.** Items that proved well signed earned their creator more checks ([order-14](order-14-a-busy-node-is-taken-for-costly.md)), whether or not they were of any use.

**The fix.** The ledger tells the replica how many of each event's items took a position, and repeats are counted as they come. A creator over a third of whose items were wasted, over the last second or the last ten, and beyond what an honest one has, earns nothing:
it is held to a ration of checks, like a forger. No more can be so than can be lying, and it is not held against anybody in a late round, since liars can hand an honest node junk to carry.

| Tried | Median wait |
|---|---|
| The ledger's count alone, over ten seconds | 3.1 s. It came after 160,000 items, and by then every node had cut its window for a long time |
| That, and a limit of unchecked items that positions must earn | 2.2 s, but honest nodes were found costly after a start. Not kept |
| The count over one second too, and the repeats | 1.3 s with 7,000 items to an event, as above, but 1.8 to 2.3 s under three seeds with the test's 9,600 |
| Half the ration, and a third of the items where it was half. Kept | 1.9, 1.5 and 1.7 s under those seeds. With empty events it is 0.8, 1.2 and 0.8 |
| A ration of 512 a second, and repeats counted against no credit | 1.7, 1.5 and 1.2 s. Not kept, since a busy honest node would too easily be caught |

**Tests.** `JunkAtThePeakTest.receiptsGoOnMeanwhile` was the expected failure, and passes. `WastedItemsTest`, `VouchingTest` with the mutant `wasteful-creators-built-on`, and `LedgerRulesTest.aRoundTellsHowMany...`.

**What that left.** If no two items are alike, only the ledger tells, a second or two later, and the median was 2.2 s in the test, and 3.3 s with other such items. `alsoIfNoTwoAreAlike` was expected to fail. Its first form passed, since the stand-ins for its signatures were all equal, so that its items counted as repeats.
And a liar that forwards junk to an honest node can have that one found wasteful.

Two more changes were tried on that case, under three seeds. Neither was kept, since none is under the test's 2 s with every seed, and both would slow an honest node that is taken for costly.

| Tried | Median wait |
|---|---|
| As it is | 2.2, 3.6 and 2.0 s |
| A costly creator's checks go behind all others | 2.4, 1.9 and 1.8 s |
| A third of the ration, since each of the three honest nodes gives one, and a single vouch is enough | 2.3, 3.1 and 2.5 s |
| Both | 2.0, 1.8 and 2.3 s |

In a trace of the first seed, node 0 knew the liar for wasteful 0.6 s after its first junk. The flood comes while the nodes still work off the backlog of their start, so the median is not the junk's doing alone.

**What closed it** was no rule about junk. A check costs a quarter ([630](../decisions/630-signatures-in-batches.md)), a creator has one event a round, and the ledger tells sooner ([610](../decisions/610-one-step-and-one-judge-a-round.md)). The two were not measured apart. Simulated median waits in ms, under seeds that no test uses:

| The liars' events | One of 4, seeds 11, 12, 13 | Five of 16, seed 11 |
|---|---|---|
| empty | 778, 795, 770 | 1,311 |
| full of repeats | 1,004, 1,008, 979 | 1,622 |
| full, no two alike | 1,106, 926, 979 | 1,565 |
| a tenth full, no two alike | 983, 918, 995 | 1,368 |

`theWaitIsNotTwiceThatWithEmptyEvents` holds that. Its junk is of an account that does not exist: with a member's key, the runs of 16 reported one action as refused for a used number. Junk was not tried at 300 seats, nor from liars that vouch for each other.

**What is left besides.** The first events of a flood, which make the nodes cut their windows. Then a ration of 2,048 items a second among four, half as much junk as a liar carries useful items, and as much as honest nodes waste. Junk that is handed to honest nodes to carry is limited only by their room for forwarded actions.

**Cost.** One look-up for each item. An honest node that was handed much junk is passed over while its items wait for checks, and forwards meanwhile. The scenarios keep their limits.
