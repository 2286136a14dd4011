# A node that had dropped out, and is suddenly needed

**The problem.** On 300 [real nodes](v4-where-the-time-goes.md) the kill of 99 froze ordering for 12 s. Two nodes on the worst host had only been following blocks, and each had to pull 7,000 events.
That was put down to their starved threads.

**It is mostly not the processor.** In the simulator, on [throttled hosts](v4-throttled-hosts.md), four nodes were held off their peers' pushes until a third were killed, at 1,000 actions a second. Actions waited 9.3 s, though the
simulator charges nothing for pulling. The replica's code took 0.7 s of a real core for it. A trace of the node on the worst host, which works 2.8 times as slowly as the reference:

| | Before, s | Cause | Change | After, s |
|---|---|---|---|---|
| Until it listens | 2.1 | It waited for 2 s without a certificate | Its links show at once that no seat is spare. With a few to spare it waits 0.6 s (`Peers.patienceMillis`) | 0.1 |
| Down to the floor | 2.3 | One round trip for each of 24 rounds | It asks for each creator's chain, as only a distant node did, and of any peer that is in the graph. Single events are not pulled while their chain is due | 1.3 |
| Up again | over 2.3 | A late parent below the floor has no name here. All 300 events of its round were then pulled again in full, and that was found out round by round: 1,400 events of 10 KB | One event for each name, asked for at once. Whole events teach the names (`ParentResolver`) | 1.6, all of it processor time |
| Until peers build on it | 0.8 | It had signed events in the old rounds that it passed, which overdrew its allowance | No event below the certified round | 0 |
| **The longest wait of an action** (p99 of the worst second) | **9.3** | | | 5.3 without the last change, and **4.2** |

One seed each, and the first three changes were run only together. The round that waited now lasts 3.0 s. A node on an average host was back after 2.1 s. `NeededNodeTest` counts the round trips, and three mutants belong to it.

**Safety.** Nothing new is admitted. A name that a liar's whole event teaches is only tried against a fingerprint, and a miss falls back on the whole event, as before. A peer that keeps a chain back delays it until nothing has arrived for
100 ms, and by a second at most. A creator that [makes chains up](../bugs/bug-v4-a-made-up-chain-held-a-needed-node.md) delays it by two.

**Not built.**

| | Why |
|---|---|
| Voting from a shallow graph | The node would build on events whose ancestors may not exist, which is a deadlock when it is needed. And it could not order the next block, whose certificate needs it too |
| Rounds at the pace of the slowest node | One node could then hold 300 at rounds of 200 ms, to save itself a third of its work (calculated) |
| A smaller depth | It would halve the pull, but more events would go stale |

**What is left.** A needed node that has dropped out still costs more than the 2.5 s that are aimed at. At the peak it must also fetch some 19 MB (calculated). Only a node that stays in the graph avoids that,
which is what the threads' priorities are for. On real machines it took 8 s, [for a reason that this had missed](v4-a-starved-node-is-needed.md).
