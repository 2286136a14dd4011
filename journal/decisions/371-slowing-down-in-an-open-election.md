# Slowing down in an open election

**The problem.** Nothing is pruned until a round is decided, and the only brake counted decided rounds. An enemy that reads tickets and delays winners can still keep an election open
([370](370-a-draw-for-open-elections.md)), and the graph then grew at the full pace: 280 events a second among seven nodes.

| Option | |
|---|---|
| a cap on rounds or events | a deadlock, since only more events end the election (`lab/mutants/slowdown-as-a-cap`) |
| 35 more events each time the oldest one's age doubles | needs the age, which a restart forgets and a wrong clock falsifies |
| slowing by undecided rounds | a schedule can draw 24 + 2 × seats events from each creator in every round |
| **the gap doubles with every 35 undecided events** | the same curve as the second, from the graph alone |

Seven simulated nodes, with an election held open from the third second (`OpenElectionTest`):

| Events held | at 60 s | at 120 s |
|---|---|---|
| all honest | 2,879 | 3,144 |
| two liars write chains as fast as they are taken | 4,193 | 4,339 |
| two liars send fork bombs | 4,027 | 4,988 |

The test keeps the election open with rules in which no later round may decide. No simulated enemy does it by delays alone.

**Peers are measured against the honest count, not against zero.** Stretching each creator's budget by its own count would make a node that returns after an hour
of this take forty minutes to fetch it. A count that more creators have reached than can lie is free.

**Sponsors were the hard part, and their bound is the weak one.** Stretching a sponsor's budget by all that it has paid for looks right, and would have been a halt. An honest node
that was cut off may have named a chain of each of 99 liars; its peers must take them all, and at one doubling for 35 events that is for ever. So in a stall a sponsor's count is divided
by the number of possible liars, and liars that sponsor each other can use that. While rounds go on, sponsors are also slowed as much as the node's own events, which is tight. SECURITY.md says so.

**The price.** After an election has been held open for a time, each further round takes about a twentieth of that time until it ends. A long stall in which
witnesses trickle in one by one, each prompting an event, is slowed in the same way.
