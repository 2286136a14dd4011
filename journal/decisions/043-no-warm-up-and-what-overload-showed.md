# No warm-up, and what overload showed

**Problem.** Should the benchmark warm the nodes before its clock starts? Cold JVMs are costly. In the first 20 s of

    ./commons bench workloads/crashes.json --nodes 4 --rate-factor 0.05 --member-factor 0.02 --state-gb 0.01 \
        --time-factor 0.2 --node-cores 2

the JIT compilers took 12 to 14 of the 29 to 31 processor seconds that each undisturbed node had used (from `/proc`, by thread). On
a busy machine, a 100 s run of `steady.json` had a p99 of 1,556 ms, all of it from the first 10 s; on a quieter one, 249 ms.

**Choice.** No warm-up. The workloads have none, and a node that restarts during the peak is just as cold. The price is that short
runs, and runs with many nodes on one machine, mostly measure the compilers: 31 nodes at only 2,000 actions/s used 0.85 core each.

**What overload showed.** Five runs went badly, with the commands in `docs/BENCHMARKS.md`: two on a machine at a load of 280, the
baseline at 31 nodes with and without `--wan`, and 64 nodes on 32 cores. In each the processors were full and waits passed the
clients' `retry.after` of 2 s. From then on each waiting action goes to four more nodes every 2 s, and each node that takes it checks
it and puts it in an event for all the others to check. The work grows just when there is least room for it: 64 nodes drew 2.5 million
retries for 200,000 actions. No promise was broken in the four that were checked, but three of the five gave actions up, and in the
first two the nodes' memory reached their heap's limit.

Nothing was changed for this here. That duplicates are what keeps a network down is read from the code, not measured. The things to
try are refusing early by the age of the queue, and not carrying an action that is already in the graph.
