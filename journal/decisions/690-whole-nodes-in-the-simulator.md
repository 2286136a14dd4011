# 690: Whole nodes in the simulator

**The problem.** The seeds ran 97% of the replica but 4% of `node/`, and a third of all past bugs lay in starting, disks, history and rescue. `Machine` stood in for the data folder with two flags, and no seed held a rescue.

| Option | |
|---|---|
| Boot the present simulator's nodes through `Recovery` | Its monitors assume one history and a third of faults. Its nodes sign with stand-ins, which `Rescue` would refuse. And it would still have its own copy of the wiring, where some of those bugs were |
| A file interface of our own, through `DataFolder`, `LastSigned` and the rescue | Every call would change, and new code could still go round it |
| Jimfs | It has no unsynced state, which is the point |
| **A `java.nio` file system in memory, and one `Platform` for the clock, threads, random numbers, the ledger's database and the connections** | The node's code keeps its `Files` calls. The simulator runs `Supervisor`, `Node` and `Rescue` as they ship |

A `Volume` lets each folder keep any prefix of its unsynced changes, and cuts or garbles unsynced bytes. After a chosen number of changes all further ones fail, so a dying process cannot tidy up.
A ledger is a `MemoryStore` behind one file's name: it is moved, copied and lost with its folder. RocksDB, TLS and Netty stay with the tests on real processes.

Keys are real. A seed takes about 5 processor-seconds, half of it to verify signatures. A cache shared by the nodes would save a third, by that profile, and was not worth a hook in the node.

**Independent faults were not enough.** Seeds that found each planted bug, of the first 30:

| Planted | Faults drawn for each node | With three blows that strike all alike |
|---|---|---|
| operate-1, emptied nodes believed | 5 | |
| rescue-21, answers from behind the log | 5 | |
| A rescue that reads no log | 4 | |
| rescue-25, a lost ledger taken for a lost disk | 3 | |
| A log's folder is not synced | 2 | |
| A restored folder believed | 1 | 4 |
| rescue-22, a late disk answers | 0 | 2 |
| rescue-17, an ended epoch begun again | 0 | 2 |

The right column leaves out one seed that failed without any planted bug, for the third reason below. The blows were written with the last two bugs in mind, so they show that those paths are run, and not that unknown bugs would be found.

**What it found.**

- A node without a seat counted itself among the supermajority that must say how far the network has come. With three ledgers of four put back, a newcomer answered from block 8 of 30 (1 seed of 100).
- If every disk that held an epoch's last block was lost, but keys had signed in the next epoch, each plan was refused as "out of date", and nothing said how to go on (4 of 100). The refusal is right. It now names the last resort.
- The first form of history in shards could not mend lost shards from a whole copy (4 of 90).

**Not done.** Nobody lies in these runs, and clocks are right. The marker files stay: `restored` must be readable by version 1's release while a node waits for the move, so one manifest would be a second form beside them.
The replica's readiness is still put together from three parts' flags.
