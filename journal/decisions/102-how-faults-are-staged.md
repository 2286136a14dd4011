# How the benchmark stages leaving, old disks and lies

The definition of the workloads leaves some things open. Where it does, the harder reading was taken. None of the alternatives was built.

- **Leaving** goes through a client of its own, as proposal, approvals and enactment, one node after another. So each node ends an
  epoch: `churn.json` on 16 nodes has eight. The operators' receipts are checked against the final order like any others. A node
  that comes back starts before its admission is proposed. Among four nodes the rules refuse a removal; the runner says so, and the
  node stays.
- **An old disk** is copied from a running node. Freezing it for the whole copy would add a pause that the workload does not have,
  so it is frozen only while its files are linked and measured. The node is not told, with `--restored`, that its disk is old.
- **Lies and false clocks** are acted out by `LyingNode`, a whole node with a `Tap`, which follows two small files in its folder.
  The same cues then serve one machine and many, with no control port: `commons fleet node` writes them from an agreed start time.
  Every other node runs nothing of the lab's. The false clock is the node's `Clock`, not the system's.
- **A forger** changes one bit of a receipt or a read, and keeps it well formed and under its true block. A malformed answer would
  only close the connection, and test no proof.
- **P5** counts a time as an outage only if no supermajority is connected either in the whole roster or in one without the nodes that
  have left or may have been suspended.

**What the figures mean.** A node is "under no fault" from the moment its fault ends, though its process needs some seconds to start.
What is sent to it meanwhile waits out the client's 2 s before a retry. That explains `healthy_entry_wait_ms.max` in
`churn.json`, 2,196 ms against 340 ms without faults: 2 s and one ordinary wait. The margin to "2 s more" is therefore only the
difference between an ordinary wait and the worst one of a calm run.
