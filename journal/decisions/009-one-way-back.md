# A round number is all that a node needs to resume

**Problem.** To order the next round a node must know which events above the floor are already ordered. The starting
design saves that set, or fetches it. Fetched, it would have to be certified, and it changes five times a second.

**Choice.** Derive it. An event of round k can be ordered only by judges of round k or later, so holding the elections
above the floor again, silently, marks exactly the same events (docs/ORDER.md has the argument, and the hashgraph's
sweeps test it with liars and unequal floors). A restart, a pause, a block fetched from a peer and a snapshot then all
come down to one call, `certifiedThrough(round)`, and no state of the graph is ever written or sent.

**The price.** A returning node needs all 50 rounds of events above the floor before it votes again. It can pull them, or
follow certified blocks until the floor has passed the moment when it began to listen. Either way it serves clients long
before that, by handing their actions on. The first version always pulled; journal 008 tells what that did at the peak.

No alternative was built.
