# One liar for the simulator and for real nodes, and what it found

A liar is a `Middleman` around an unmodified replica, so a lie is written once and the node has no code for lying. A
lie that must stay clean cannot rewrite its replica's events, since the replica would then see itself fork. It keeps the
replica from hearing that its log is synced, and writes the chain itself in a graph of its own (`Impostor`).

| Found by | What | Outcome |
|---|---|---|
| seed 316 | 259,105 pulls for 1,406 answers: probes for rivals of 2,700 orphans used up what peers may be asked | long shots get half at most, and back off |
| seed 502 | actions seen in a forker's event waited ten idle rounds | not noted from forkers, and watched for two rounds |
| seed 46 | a node with an undeclared old disk signed a slot again at a standstill | cannot be mended in the node; see [SECURITY.md](../../docs/GUARANTEES.md). The checker excuses it only if no running peer held the slot |
| seed 431 | the audit began while a dishonest node was a block ahead of all honest ones | a fault of the checker, which now waits for the highest block of any node |

Two of the first planted bugs survived, because a second defence covers them. With a floor that follows decided rounds
(case 3), or a node that merely stops making events after an epoch's last block (case 6), the others still pull the
liar's private witness, which they learn of from statuses. The bugs in `lab/mutants` for those cases are the ones that
the tests do catch: waiting for a parent that the floor has passed, and no longer serving the old epoch either.
