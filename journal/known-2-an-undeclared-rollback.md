# known-2: a machine that is rolled back in a stall, undeclared, forks and is convicted

Open. Known from the project's own simulations, and listed by a review.

**How it shows.** A whole machine is put back to an earlier moment, the file `*.signed` too, and is not started with `--restored`. The network stalls, and the only peers that hold its
newer events are silent. It signs a slot again, and can be convicted. No client gets a wrong answer.

**Why nothing on the node can mend it.** Take two worlds. In one the node's disk is current, and the silent peers are dead: it must sign, or a network with fewer than a third down stops for good.
In the other it has been rolled back, and the silent peers hold what it signed. Its disk and every message that it hears are the same in both, so it does the same in both.

**What could.** A supermajority could store each event before it is signed, so that any later supermajority returns it. That adds a round trip and a sync to every event. Or a counter could be kept
outside the machine. Neither has been tried.

**Test.** `ComingBackTest.aRolledBackMachineSignsNoSlotTwice`, expected to fail.
