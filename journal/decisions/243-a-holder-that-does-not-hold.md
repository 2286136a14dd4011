# 243. A holder that does not hold

**The problem.** Seed 6037590, the only one of 52,000 to fail, stood still for ever. Of its seven nodes, two were on lost disks and might not sign, so all the other
five were needed. Two of those had been cut off for 40 rounds. They caught up by blocks, pulled the graph from the top down, and stopped one round above their floor.

All their waiting events had come from one of the two on lost disks. Those had one block more than the rest, having kept it through a loss of power, and so had dropped
that lowest round. Three peers held it, and were never asked: a missing event is pulled from whoever brought a descendant, and only the first to bring one counts.

While rounds pass this mends itself, since the floor rises past the gap. It takes a standstill that needs the very node that is stuck. No order was wrong, but P6 was broken, and a liar could have done the same on purpose.

**Options.** Only the last two were built.

| Option | |
|---|---|
| Count whoever brings a copy as a holder | Nobody brings a copy of what was pulled, and in a standstill nothing is pushed. |
| Follow descendants up to the tips, which statuses show who holds | The search stops at 32 gaps, so that liars cannot make it dear. Here the tips were 700 events up. |
| Ask anyone after some number of pulls | Pulls of one peer are rationed, so with many gaps the count hardly rises. And always asking anyone would miss a lone true holder among 300. |
| Once a gap is ten seconds old, send every other pull for it to anyone (`f0d8416`) | Mends the seed, and a silent liar. But one that answers after nine seconds is first to bring each further layer, whose gaps are new: four nodes stood still for 147 s. Liars can also keep junk gaps open that long while rounds pass. |
| **The same, once no round has been certified for ten seconds** | Those four stand still for about 15 s. While rounds pass, nothing changes at all. |

`FirstBringerTest` has both liars. I had timed the gap because the gap was what was stuck; but the premise was the standstill.
The ten-minute `stall` at 300 nodes resumes just as before, and `peak` at 31 gives the same figures to the millisecond.

**What is left.** A liar whose signature is needed can reset this clock too, by letting one round pass every nine seconds; but each such round raises the floor, so it
ends. Simulated at a depth of 40, four nodes crawled for up to 297 s, and ten for 180; by arithmetic it is 70 s among 300, and 220 at a depth of 24. And, by reading only, pulls to anyone share an allowance with later pulls to true holders, which some 1,400 junk gaps would use up among 300.
A throttled pull to anyone could fall back on the known holders. None of that can change an order.
