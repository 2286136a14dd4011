# 149. A parent that everyone has dropped

**The problem.** With the depth at 8 ([148](148-eight-rounds-deep.md)), `sim --scenario liars --nodes 300 --no-suspension` had p99 5,519 ms, and 3,297 at a
depth of 12. One round lasted 2.3 s, and no block was certified for four.

**How it was found.** A few nodes printed, four times a second, the missing events at the bottom of everything that waited. The run is a pure function of its seed, so
printing changed nothing. All through the stall those were the same: one or two events of one fork bomb's front, wanted *whole*.

1. A bare sketch names its parents by slot. If one is below the floor, the receiver no longer knows its hash, and must pull the event whole.
2. It found that out only when the other parents were in. So such a chain cost a round trip for each event, about as long as it takes to make one, and trailed near the floor.
3. One honest node caught up with it, and named its tip. Everybody else then had ten rounds of the chain to walk.

The front never forks, and old parents need no sponsor, so nothing held it against it.

| Option | p99, ms | |
|---|---|---|
| as it was | 5,519 | |
| a depth of 12 | 3,297 | The attack works at any depth; this run's liars stop after 16 s. Not taken. |
| **pull such sketches whole at once, and leave their creator unnamed** | 3,317, and 3,283 with the mend below | |

An honest author names nobody's event that is more than half the depth old, so an older parent is the creator's own doing, and anyone can see it in the sketch.
It is still only shunned: the event is valid, and is taken if another needs it.

**What failed.**
- Missing one turn, as for an event out of turn, was too little. Honest nodes miss turns too, so the liar was now and then among the least indebted, and was pardoned and named.
- The first mend spared self-parents, since an honest node that was away names an old one. Seven liars of 22 stacked witnesses that each claimed a dropped self-parent, and rounds fell
  from 4.3 a second to 1.1; among 64 nodes, from 3.4 to 0.3. Now a waiting sketch is pulled whole as soon as the floor has passed *any* parent, unless the node's own graph is behind (`RelicLadderTest`).

**What is left.** That stack still costs: 2.6 rounds a second at 22 nodes and 1.5 at 64 (one seed each; not run at 300). A liar could also use up what a node may ask of it, by naming a long chain that does not exist: mended in [242](242-rations-for-the-link-that-is-there.md).

**Wrong guess:** that the smaller depth was the cause, and that the choice was between this stall and a slower return. `crashes` at a depth of 10 has p99 3,839 ms for 3,779, and the paused nodes
sign again in the same eight seconds or so: fetching the blocks takes six of them, and the rounds pass meanwhile.
