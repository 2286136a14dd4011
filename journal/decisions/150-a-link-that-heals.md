# A simulated link that heals, and a cheaper sweep

**The problem.** Three of 10,000 seeds failed on progress at `845da99`, and one of the next 600 at `425c2b1` (200340). In three of
the four a flood met a link of 0.1 or 0.2 Mbit/s. A `Lane` worked out when a message would have crossed at the moment it was
queued, so the link stayed slow for all that was queued before it healed.

107580 had gone unexplained, since its node believed itself current. At `845da99`, with the lanes' longest queues printed, that
node's *downlink* was booked 223.7 s ahead, against 120 s of patience: nothing that could have told it otherwise got through. With
only the new lane put into that commit, the seed passes in 19 simulated seconds. The fourth, 100049, was the simulated operators
approving a proposal that had lapsed.

**Options.** Only the last was built.

- Wait longer, or flood less: that weakens the check.
- Model the node's own limit, which closes a link with 8 to 64 MiB queued. Up to four nodes it is 64 MiB, and seed 100750 had queued
  9.5 MB, so it would have changed nothing.
- Book bytes only one second ahead, and the rest when their turn comes. A queue under a second behaves as before.

**Is the node at fault?** It serves pulls at a share of the link that it was told it has, not of the one that it has. But on a real
node the excess waits on the puller's own connection, up to that limit. The simulator's one queue for all peers is harsher, and
stays. That a real node's other peers fare better was reasoned, not measured. (It was at fault: [242](242-rations-for-the-link-that-is-there.md).)

**The cost of a seed.** `./commons sim --seeds 600 --first-seed 200000` on 8 cores that others were using, so only CPU time counts:

| Collector | User + system |
|---|---|
| G1 | 295 + 12 s |
| parallel | 246 + 34 s |
| parallel, `-Xms8g -Xmn6g` | 247 + 18 s |

The parallel runs had compact headers and huge pages too. Much of so short a run is
compiling: runs of 2,000 seeds took 0.34 to 0.42 s a seed. The profile is flat but for the audit's reading of every post on every
node, 19%, which was left as it is.

**P5 in later epochs.** The check counted heads, so it was switched off once a roster changed. It now counts the seats of each event's
own roster, at every event signed. About 90 seeds in 2,000 sign events in a stall after a change of roster; none broke it.
