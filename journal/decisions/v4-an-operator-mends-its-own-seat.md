# An operator mends its own seat

**Problem.** A lost node key took 201 approvals of 300. So did an honest double signature ([known-2](../bugs/known-2-an-undeclared-rollback.md)), which no cheap rule prevents.

**Why no vote is needed.** The seat stays with the same operator's key, and agreement rests on no punishment. What needs a limit is the cost: each change ends an epoch,
and adds a roster that every client and receipt file must carry, about 54 kB at 300 seats.

| Limit | Without it |
|---|---|
| One unvoted end of an epoch a minute, shared with suspensions | 99 seats could end 99 epochs in as many blocks |
| New keys once in 183 days, and one pardon in 366 | They could go on for ever. Now a seat causes five ends a year at most |
| A pardon lapses after 30 days, and a vote can remove the seat first | Byzantine seats could wait until the roster had shrunk, and come back as more than a third |
| Both new keys sign the whole seat | A proof of possession can be copied. Another operator could seat the keys first, and keep their owner out |
| A false proof uses up the turn | Each costs two pairings, and the quota of failures would allow thousands |

`RekeyingTest` plays 99 of 300 against the rules alone, as fast as they may. It does not measure the pauses. Byzantine seats can take the minute from an honest operator,
but only 297 times a year. [Trying it](v4-trying-lists-proxies-and-new-keys.md) measured the pauses, and found two ways for a forger to stay.

**Not chosen: a queue of waiting keys,** seated in batches. It is fairer, but its block would end an epoch with no action and a ruling that names nobody, which is how
clients know a restart. It would also have had to check each entry twice.

**On real nodes,** seven on two shared cores under load: `lab/outside/seat-back.js 7` rolled a machine back in a stall, and the node was suspended. `roster rekey` waited 49 s for its turn,
and with two other nodes killed the network then went on through that seat.

## What went, and what stays

The time between making keys and seating them was days, and is now about a minute. So `Whereabouts`, `FormerKeyWatch` and the note `ran-here` are gone. Only a process that has itself held
the seat goes back to retired keys, which no copy of a folder can be. That closes [attack5-1](../bugs/bug-attack5-1-a-silent-spares-keys.md). It widens
[operate3-3](../bugs/bug-operate3-3-a-restart-before-the-vote-on-new-keys.md): any node that restarts in that time waits, unless `node.conf` names the old file. That matters most where a vote is still needed, as under version 3.
The other way, that every start tries the old keys, would have traded that wait for double signatures.

`KeysBeforeTheVoteTest`'s first case now names the old file. `KeyChoiceTest`'s cases of the note became one, of a new start.

**The 15 s in which a copy listens for its original stay.** A pardon comes once a year and not under version 3, while starting a backup beside a running node is a common slip. Until its suspension such a pair also
counts among the Byzantine seats.
