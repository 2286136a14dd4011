# Where the time goes, on 300 real nodes

**The questions,** written before the run.

1. At the full size, 300 nodes and ten million members, how far is the wait from the least that the links allow, and in which phase is the rest spent? Are the machines busy, or do they wait, and for what?
2. In `crashes.json`, when are half, 90% and all of the restarted nodes back, and why are the last ones last?
3. How long do rented hosts stall? The simulator's floor rests on a guess.

One machine cannot say. Version 4 and default checking have never run among 300 real nodes, which take some 700 cores. A hundred machines have hidden late elections before, and every run at this size
has shown causes that the simulator had not. So it is 150 machines with two nodes each, and eight for clients, for one run of each workload.
