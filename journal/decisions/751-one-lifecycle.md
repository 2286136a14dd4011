# 751: one lifecycle

**The problem.** On 300 real nodes, some were 150 to 260 blocks behind and applied nothing, and exported `commons_serving 1`. They had 60,000 to 100,000 inputs waiting. By the messages that they had read they were level with their peers,
and a block every two seconds kept them from counting as stalled. Reading showed three more disagreements:

- A node that was filling in said so while it refused every action.
- A stalled node exported `commons_serving 1`, and gave no reason.
- `commons_halted` was 1 for a node whose status said `starting`.

The phase was put together in `ReplicaLoop`, `ReplicaHost`, `Threads`, `Supervisor` and `Metrics`. Now `Lifecycle` has ten named states, and all five ask it.

| How a node can tell that it is swamped | |
|---|---|
| The age of its last block, by the wall clock | A wrong clock would take a sound node out |
| The peers' heights, noted as their messages arrive | The links stop reading when their queues are full, so those are as old |
| The length of the queue | It says nothing without the speed, and liars can lengthen it |
| The last message of most peers had waited over 5 s, or the replica has not reported for as long | Chosen. It then says `catching up`, and clients turn to another node |

That is tested by itself, and has not been seen on 300 real nodes.

**The marker files.** A folder's `Origin` is now one of three named states, with one way to read it and one to change it. On the disk it is still `founded` and `restored`.
One manifest was rejected: version 1's release must read `restored` while a node waits for the move, so there would be two forms to keep in step.

**Left.** The replica still works out whether it is current from three parts: the blocks, the gate for reads and the guard.
