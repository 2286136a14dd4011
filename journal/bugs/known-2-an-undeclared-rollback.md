# known-2: a machine that is rolled back in a stall, undeclared, forks and is convicted

Open. Known from the project's own simulations, and listed by a review.

**How it shows.** A whole machine is put back to an earlier moment, the file `*.signed` too, and is not started with `--restored`. The network stalls, and the only peers that hold its
newer events are silent. It signs a slot again, and can be convicted. No client gets a wrong answer.

**Why nothing on the node can mend it.** Take two worlds. In one the node's disk is current, and the silent peers are dead: it must sign, or a network with fewer than a third down stops for good.
In the other it has been rolled back, and the silent peers hold what it signed. Its disk and every message that it hears are the same in both, so it does the same in both.

**What could.** Something outside the machine must learn of a slot after the node has logged it, and before anybody sees it signed. If peers are that something, it is a round trip to a supermajority:
the node announces the slot, and waits for their answers. To announce slots ahead does not help, since an honest crash then looks like a rollback, and the node must sit out the stall that needs it.
Later events of a round could skip slots instead, but a witness cannot, so every round would wait at least once.

**The attempt.** That round trip was built, in about 100 lines. A node signs the bare round, and shows the event once a supermajority has sent that back. Peers repeat it on each new link, and a node that so hears of a round beyond its log counts as forgetful.
`ComingBackTest.aRolledBackMachineSignsNoSlotTwice` then passed. Peers did not yet sync what they were told, so these costs are lower bounds. `commons sim --check --scenario peak`, at 31 simulated nodes:

| | p50 | p99 | Rounds a second |
|---|---|---|---|
| The scenario's limits | 490 ms | 680 ms | 11.0 |
| As now | 438 | 578 | 12.0 |
| With the round trip | 958 | 1,319 | 5.2 |

It was not kept. It fails three limits of that scenario, and would double every member's wait, to spare a conviction that `--restored` avoids and a vote undoes. A counter in hardware that a rollback
does not reach would cost no round trip, but few machines have one that can be written for every event; that was not tried.

[rescue-7](rescue-7-an-emptied-node-as-its-own-witness.md) and [rescue-8](rescue-8-told-and-forgotten.md) narrow it: once any peer has shown the node a newer event, it counts as forgetful until it signs or is started again.

**Test.** `ComingBackTest.aRolledBackMachineSignsNoSlotTwice`, expected to fail. `DoubleSignModelTest` finds it too.
