# Disasters that never ended: a coder waited in real time

**Found by** fresh disasters. At `632a5206`, seven batches of 32 seeds did not end, where a seed takes some 8 processor-seconds.

## The cause

A node that has to derive a period's lines reads the blocks that it lacks from the seats' shards. That work has a thread of its own, `history-import`, which blocks for up to 20 s at each read while the replica's thread asks the peers.
The simulator ran that thread's tasks on its only thread. So no peer could answer, each read took 20 real seconds and failed, and the task was tried again. Seed 42000097 makes 52 such reads.

Thus no disaster had ever seen such a read succeed.

## Real nodes

They cannot hang by it, and lose nothing: the thread holds no lock, the answers come on other threads, and a failed read changes nothing.

But reading the code showed a smaller fault. A node that stops, or starts again by itself, waits for its running tasks, and by then the replica no longer asks anybody.
So **a stop took up to 20 s longer** if the coder was waiting for a seat.

## The mend

| Option | |
|---|---|
| Fail at once in the simulator | The seeds would end, but that path would stay unsimulated, and nodes that need it would look stuck |
| Run the simulator's loop from within the wait | A fault could not strike meanwhile, and two waiting nodes would end in the wrong order |
| Write the coder with futures | It pulls blocks through four layers of iterators, which archives and clients' reads share |
| **Wait through the `Platform`** | Chosen |

`SealedHistory` no longer knows a clock. The node gives it `Threads.await`, which also ends when the node halts or closes. In a disaster the importer's task is a `Coroutine`: it has a thread, which runs only while the simulator's does not.
Any other simulated thread that tries to wait now fails the seed at once.

**Tests.** `DisasterTest.aCoderWaitsForTheSeatsInSimulatedTime` has the seeds, and requires that they waited. `ThreadsTest` stops a node's threads during a wait.
