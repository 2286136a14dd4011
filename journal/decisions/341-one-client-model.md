# The simulator runs the benchmark's clients

**Problem.** The simulator had a crowd, a checker and histograms of its own, and they had drifted. Its clients made no reads, which are half of a
node's requests; it had no pay runs, no bad signatures and no role races; its double spend always used equal numbers; and it checked only the sum of all
balances. A policy for failing over would have had to be wired in twice.

**Options.** Keep two and test them against each other; make the benchmark use the simulator's, which lacked the most; or free the benchmark's of
sockets and clocks. The last needed three small interfaces (`Timers`, `NodeApi`, `ActionSigner`), and was chosen. `lab/outside` stays independent, so that
one mistake cannot hide from both.

**What stays apart, and why.**

- A simulated node may keep receipts for moments only, so there a client ends its wait when told that the number is used (`Reply.Forgotten`). `FinalAudit` then checks that the node was entitled to have forgotten.
- The stand-in ledger applies no rules, so races and balances are judged only with real ledgers.
- P5 is judged by rounds in the simulator, which is stricter than by receipts.

**The cost.** Every seed's run changed, and simulated waits are now rounded up by 1% instead of to the millisecond.

**What failed.**

- `./commons sim --seeds 300` broke P4 in about one seed of twenty. The merge had dropped a condition from the check: a read that is retried keeps its first
  minimum, so it need not show a later receipt.
- With `--client library`, many seeds never ended. The policy does not ask a node again while an attempt there is open, and relies on the library's
  connection to fail after 40 s of silence. A simulated node has no connection, so `LibraryFailover` now does that. Seeds 1,000 to 1,199 then passed.
