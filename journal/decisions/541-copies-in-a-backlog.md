# 541. Copies in a backlog

**The aim** is 90% of capacity within 3 s of a quorum's return, whatever the clients retry. Capacity is about 85,000 a second at 300 simulated nodes ([413](413-twice-the-peak.md)).

**The problem.** After [540](540-the-pledges-stopped-honest-nodes.md), `blip.json` carried 1,224,499 items for 968,214 actions. Each copy costs every link and a third of the processors as much as a new action.
344,782 had been taken back from a forwardee and sent again, though no forwardee lied or died. Each such forwardee was also passed over for 10 s, so nodes no longer agreed on where the copies of a repeat should meet.

**Three changes.**

- The time of a slow round is not held against a forwardee, since every creator then runs out of credit.
- A forwardee gets up to a second more as the network's events go from half full to full.
- A forwardee drops what has shown up in another event while it waited. It used to look only when the batch came.

| `blip.json`, 300 simulated nodes, fixed client, one run | Before | All three |
|---|---|---|
| carried | 1,224,499 | 1,131,815 |
| sent again | 344,782 | 143,072 |
| receipts a second, 3 to 9 s after the healing | 68,600 | 79,400 |
| wait, p50 / p99, ms | 3,260 / 9,372 | 3,064 / 9,372 |

That is 93% of capacity, and the backlog is gone a second or two sooner. The p99 does not move. The 68,600 is from an earlier trace of the same load and faults, without the reopening of the window.

**What is still lost.**

- For two seconds after the healing, nodes pull 1.8 million events that are already on their way, and fill their links with them. Holding pulls back while copies abound would let liars hold them back too, so that was not built.
- The release window shrinks with the backlog. From 9 to 11 s it let out only 30,000 a second, with some 50,000 still waiting, and it then opened fully. Counted until the backlog is gone, goodput is 76% of capacity.
  Its gain was left alone, since it was tuned on real overloads that could not be run again here.
