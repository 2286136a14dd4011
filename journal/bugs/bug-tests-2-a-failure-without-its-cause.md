# tests-2: `Version1NetworksTest` failed once, and its cause was not printed

**Found by** CI. Its excerpt had only the nodes' logs, which came before the failure in the runner's output. The runner now prints what was thrown first, and `.ci/run` repeats it at the end.

**Not reproduced.** On crowded cores the class passed four whole runs, and three of its cases 115 more times, some with late starts and pauses. Only pauses of minutes made one time out. So the cause is a guess. Two weak points were found by reading and timing:

- The archive's case runs first, on a cold JVM and while CI is busiest. With its three audits it took 125 s of its 180 on a share of 1.3 cores. Each audit is now a case of its own, with the same checks and that limit. The four together may therefore take longer than before.
- After a command, balances were read by another client, which a node may rightly answer from before that command. That client now takes the command's position.
