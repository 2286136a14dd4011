# order-14: under an overload at one node, its peers took it for a liar

Found by a tester, in the fix of [order-3](order-3-costly-items.md), which caused it.

**How it showed.** In the simulator, 40,000 actions a second entered at one node of four. The p99 was 31 to 40 s, and some actions were given up. Without that fix it was under 4 s.

**The cause.** The node had over 4,096 items waiting for a check, for a moment. From then on its peers checked only 4,096 a second, though their cores were idle, so it stayed costly.

**The fix.** A creator may also have as many items waiting as proved good in the last half second, and items that prove good use up no ration.

**Test.** The scenario `one-busy-node`, whose second seed had a p99 of 11.5 s without it, against a limit of 6. The first case now has a p99 of 1.4 to 3.9 s under three seeds, and nothing is given up.

**Cost.** A liar's well-signed junk is checked as fast as spare cores allow, and then ordered. It was not tried on real processes, whose intake gave out first on a busy machine.
