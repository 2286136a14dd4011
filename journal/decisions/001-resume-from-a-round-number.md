# Resume from a round number alone

**Problem.** A node that restarts, or jumps ahead by certified blocks, must know which events above its floor are
already ordered. Otherwise it orders them again, and its next block differs from everyone's.

**Options.**

1. Keep that set beside each checkpoint, and send it to a node that jumps: up to 30,000 names at 300 nodes, which must
   be certified too, or a liar could supply them. Not built.
2. Hold the elections above the floor again, in silence. Nothing is stored or sent. It costs the ordering of 50 rounds
   of events, which the node has to admit anyway.

**Choice.** The second. The doubt was junk at the floor: a node takes events there unchecked, so two nodes can hold
different graphs. docs/ORDER.md argues why they still find the same judges.

**Evidence.** `HostileNetworkTest` runs 1 to 10 creators with depths of 1 to 4, so that the floor is always close.
Liars fork, backdate, declare false rounds and plant junk at one node's floor, and a round counts as certified as soon
as one node has ordered it. The 800 seeds of `./commons test` order 12,084 rounds. 1,622 times a node ordered a round
after jumping, and 5,197 honest events named a liar's junk. No two nodes differed. With the silent elections taken out
(`lab/mutants/resuming-without-elections.patch`) they differ.

**A price.** After a jump a node needs the events of the 50 rounds above its floor before it orders anything itself.
