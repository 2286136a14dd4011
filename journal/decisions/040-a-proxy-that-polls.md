# A wide-area network as a proxy that polls

**Problem.** `--wan`, `partition` and `slow` need delay, loss and caps between processes on one machine. The kernel at hand has
no netem, and the benchmark should need no root. 64 nodes all-to-all send about 80,000 small messages a second, and whatever
carries them must not be what is measured.

**Options.** Only the last was built.

1. Delay inside the node's own link code. Cheap, but the node that is measured is then not the node that ships.
2. An event-driven relay, with a wake-up and a timer for each message. On loopback the sender pays for waking the receiver, so
   part of the relay's cost would land on the nodes' accounts.
3. A relay that polls its sockets once a millisecond and never waits on one.

**Measured.** `ProxyBenchmark`, in the lab's tests: 64 ends, 2,016 connections, 256-byte messages, 6 threads, on a quiet machine
of 32 cores. It carried 80,641 messages/s on 2.09 cores. Beyond the sites' delay a message took 0.8 ms at p50 and 6.5 ms at p99,
which includes the stalls of 0.1% loss. From one poll to the next took 1.3 ms at p99.

    java -cp 'lab/target/test-classes:dist/*' coop.tidewater.lab.wan.ProxyBenchmark

**Its limits.** On a full machine it waits for a core like everything else: with 31 nodes the polls were 17 to 51 ms apart at
p99. So every report carries that figure. A loss is a stall of two round trips, and no congestion window shrinks, which flatters
bulk transfers. After a partition, bytes flow at once, without TCP's backed-off timer. Each pair of nodes has a port, which is how
the proxy knows who is calling; that is three descriptors a pair, about 6,000 at 64 nodes.
