# A starved node, and what is left of a node's cost

**The problem.** A tenth of rented hosts [keep 40% of the processor](v4-where-the-time-goes.md), and their nodes make the tail. We looked for more work to remove, found the profile flat, and found
instead that a node which is short of processor wasted much of what it had.

All figures are real, from a shared AMD EPYC whose load stood between 60 and 180 on 32 cores. Variants of four nodes ran side by side in one network, once.

## The compilers starved

One real node of 300 on one core, at 3,000 actions a second, with the ahead-of-time cache. Since the graph's threads go first, its two compilers together had 13% of the core. For 90 s it checked every
event with the library and decrypted without the AES instructions, and that kept the graph's threads too busy to leave the compilers any more.

[Making the kernels' callers wait](../bugs/bug-v4-a-starved-node-had-no-vectors.md) had not been enough. While the optimising compiler's queue is long, the JVM does not profile, and what has no profile never joins the queue.
So the hottest code waited until all the lukewarm had been compiled: in one log, `GHASH` waited from second 15 to second 36.

Now the JVM always profiles (`Tier3DelayOn`), and so takes the hottest first. The compilers and the self-test have the ledger's priority, and the threads of a collection's pause the graph's.

| Two runs each, one after the other. Processor ms from second 45 to 60 of the process | Before | After |
|---|---|---|
| Signatures are checked in batches | never; never | before the load; likewise |
| `links` | 3,926; 4,554 | 1,598; 1,884 |
| `replica` | 3,984; 4,092 | 2,166; 4,122 |
| The compilers | 1,992; 1,794 | 2,234; 3,360 |

In the first run after, the priorities were set from outside, and the generator was short of time. In the second the node still had too little, and followed blocks: but it kept up, where the one before fell ever further behind.

A cold ledger on one core opened in the same time either way, and replayed 405,000 actions in 8.9 to 9.6 core-seconds before and 8.4 to 9.4 after. With three million members on two cores, four times each, it opened in 4.7 to 5.1 s, and in 4.8 to 5.3 with its compilers ahead.

## Waking took longer than working

Niceness decides a thread's share, but one that wakes still waits for the running thread's slice of 2.8 ms, unless its own is shorter. A thread that sleeps for 1 ms and works for 0.4, beside three busy ones on two cores, three times each:

| It is late by, ms | Mean | p99 |
|---|---|---|
| As any thread | 0.60 to 0.67 | 5.3 to 5.4 |
| Niceness -10 | 0.29 to 0.31 | 2.7 to 2.8 |
| Slices of 0.5 ms, which need no privilege | 0.36 to 0.39 | 2.3 |
| **Both** | 0.10 to 0.11 | 0.6 |

The graph's threads, the API's I/O threads and its desk now ask for such slices. Four nodes and their generator on six cores, at 5,000 a second, two of each kind, over two spans of 15 s:

| Waiting for a core, ms a second | Before | After |
|---|---|---|
| `replica` | 125 to 185 | 103 to 154 |
| `links` | 67 to 97 | 42 to 66 |
| `log` | 47 to 61 | 27 to 38 |
| `api-io` | 215 to 396 | 139 to 292 |
| `api-desk` | 57 to 96 | 24 to 47 |
| `intake`, unchanged | 87 to 200 | 104 to 224 |

Their running times stayed the same. What that gains a receipt was not measured. The pools of the API and the links' handshakes had inherited the priority of whoever first gave them work, which for the handshakes was the graph's. They now have the usual one.

The links' thread lets its inputs gather for 3 ms among 300 nodes, and the node's own events, shares and certificates waited through that too: by calculation 1.5 ms at each of five steps. What goes to several peers now ends the wait.
That is a few more wakes in each round. It was not timed.

## Batches, and who waits for them

- **Other nodes' actions in batches of 1,536** for 768 save 2 to 4%: 4.11, 4.32 and 4.55 µs a signature against 4.21, 4.39 and 4.73, in turn in each of three processes, with the peak's senders. The commit's message says a tenth, which this does not show.
  The code before it took 3.86, 4.73 and 4.73 at 768, so its smaller savings in copying are within the noise.
- **Clients' actions gathered for 15 ms among 300 nodes.** That suits the busiest. A usual node there gets about a hundred a second, which cost it 0.005 core one by one, and most of them waited. Now nothing gathers below 500 a second. That was not timed.
- **Played peers answer relayed requests.** With `phone-freeze.json` among four, at 80 payments a second, the longest wait after the pause fell from 4.0 s to 2.1, one run each in turn. The p99 was 2.1 s both times, and under 0.2 s from 10 s after the pause.

## Tried, and dropped

| Idea | Result |
|---|---|
| Compile only what is five times hotter. By its cost a compilation pays only after some 50,000 calls, and the JVM waits for 5,000 | In the first minute of load the compilers took 9.1 s for 14.4, and the other threads 52.8 s for 50.0. That moves work to the threads that a round waits for |
| Twenty times | 4.9 s, and 60.5: a loss |
| Besides five times, shallower inlining and fewer loop passes | The same as without |
| No speculation (`PerMethodTrapLimit=0`) | 14.3 s for 17.4, against a node that also logged its compilations. Only a fifth of all compilations are repeats |
| The JDK's own inlining limits | A warm ledger takes 11.6 µs an action for 12.2, but the compilers 38 s for 23 |
| The parallel collector | 11.3 µs for 12.2, with pauses for the whole heap |
| Putting reads off in an overload | Not built. By the profile it frees a tenth of the processor, and reads would wait for seconds |

## What is left

No piece is large. Of a warm ledger's 11 µs an action, hashing takes 3, the disk's thread 1.6, and nothing else over 0.7. It writes 500 to 550 bytes an action. On the replica's thread among 300 nodes,
a third goes into `tick`, and the passes over parents are the only other item above a twentieth. A third of the links' thread is the kernel, with one write for each event and peer. Those are already shared with held shares.
Among four nodes, tickets and certificates take two fifths of the replica's thread, so there longer rounds are the lever. The aims of 0.6 of the old cores and of 100,000 actions a second will not come from such pieces.
