# halts-2: the rescue died of the exception that had halted the network

**Found by** a model that tested real nodes as ordinary members.

**How it showed.** A rule threw in a round that was already decided. `rescue plan` ended with the same error on each of four nodes, in three runs of four under load. The manual had no other way back.

**Cause.** `LastBlocks` applied every round that the logs decide, and could not stop before one that throws.

**Fix.** Such a throw becomes a `FailedRound`. The ledger is opened again, since its block is half made, and goes up to that round. The restart takes its place, and `plan` and `endorse` say so.
Only the exceptions that are alike on every node count, by the same list that gives version 5 its verdict. A disk's error still ends the step. A late disk lists what its log decides up to the same round.

**Why no receipt is lost.** A plan must still reach the highest certified block, so a round below that is never left out. An endorser on which the rule does not throw works out a block more than the plan has, and refuses.
So a lying planner cannot claim a throw.

| Option | |
|---|---|
| Move `data/events` aside on all nodes | It worked once, but loses receipts if no ledger has the last certified block |
| An option that names the last round | Lets operators give up certified blocks by mistake, and the plan would have to carry it |
| Undo the half-made block in memory | Version 5 does that for an action. But the throw may come from the ration or the end of a block, or from frozen rules |
| **Open the ledger again, and stop there** | Chosen. It costs one more loading, and changes no format |

**Test.** `ScriptedDisasterTest.aRescueEndsBeforeADecidedRoundWhoseRuleThrows`, with all four nodes and with three. The throw is planted in the founding state of a network of version 4, since the tester's own is mended.

**What is left.** A node whose ledger is too old to take the restart in, and whose log has that round, halts again when it gets there. The manual has it move its log aside, which is safe once the restart is certified.
