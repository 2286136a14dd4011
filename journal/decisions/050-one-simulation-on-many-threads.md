# One simulation on many threads

**Problem.** At 300 nodes the gossip is 2,800 events a second, each delivered 299 times and checked against up to 300
parents, and 1,000 nodes must run too. A run must still repeat exactly from its seed.

**Options.** One queue of all events on one thread; optimistic execution with rollback, which would need a replica that
can be copied; or windows. Only the last was built.

**Choice.** Each node has its own `Agenda`. No message takes less than the shortest link delay (10 ms on the target), so
within a window of that length nodes cannot affect each other and run in parallel. Ties are broken by the sender's own
counter and id, never by arrival, so the number of threads changes nothing (`ScenariosTest`). Faults begin and end between
windows. Nodes share `Event` objects and the hashgraph's `Memo`; the stand-in ledger makes each block once and compares
every other node's ordered events with those it was made from.

**Measured**, on a shared machine, when the simulator was first added:
`./commons sim --scenario peak --nodes 300 --pace wide --peak-seconds 5 --threads 12` (`--pace` has since gone) simulated
13 s and 7.9 million admissions in 29 s, under a profiler. The top of the profile was the replica's own work, filling in
parents (`Intake.complete`, 24%) and looking them up again (`Rounds.end`, 8%); the agendas' queues and mail took 7%.

**What is left out on purpose.** The replica's CPU time is not charged: a guess would only blur the figures that the
benchmarks measure. Clients' trips are charged, although the first sketch of the model stopped at the entry node, so simulated waits are
20 to 160 ms above that model's.
