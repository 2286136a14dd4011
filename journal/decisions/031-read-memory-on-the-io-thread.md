# 031. Lanes for fairness, and reads of memory on the I/O thread

**The problem.** A node has about half a core for 10,000 actions and 10,000 reads a second, signatures aside. A flood from one
connection must not starve the rest, yet one treasury may rightly have 20,000 actions in flight.

**Fairness.** Each connection has a *lane* to the signature pool and another to the readers, with at most one turn of 64 requests in a
pool at a time. The pools' plain queues then serve connections in rotation, with no scheduler. A fixed quota for each client would be
either too small for a treasury or no protection, so instead the last quarter of each shared limit (connections, waiting actions, held
reads) is kept for those who have little open.

This does not stop someone with many addresses and many accounts. And it is fairness at the door only: once taken, a member's action
queues behind a treasury's.

**Where reads run.** First every read went to a pool, since some wait for the disk (commit 8b720ea). Then reads of accounts and spaces,
which are in memory, moved to the I/O thread. The API's threads without signatures, in cores, from `ApiBenchmark 10000 CONNECTIONS 5`
(journal 030 says what it leaves out):

| | All on a pool | Memory on the I/O thread |
|---|---|---|
| 1 connection | 0.19 | 0.19 |
| 300 connections, two pairs run in turn | 0.91, 1.01 | 0.67, 0.66 |

The machine was shared, and its load rose past 100 during those pairs; at a load of 30 the pool had taken 0.72 on 300 connections. So
trust the direction more than the size.

**What I guessed wrong.** I expected proofs to be the cost. It is system calls and waking threads: the same requests cost 0.19 of a core
when they share messages, and over three times that when each travels nearly alone. Half a core is met for clients that batch, and
missed for those that do not. The price of the choice is that the I/O thread waits while the ledger publishes a block.
