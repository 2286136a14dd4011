# clients-12: reads went backward, in three ways

Found by a review. Twins: clients-1.

**How it showed.** After `outcome`, after a run that was ended by a signal, and after `answer` in Java, a lagging node could show an earlier position.

**Cause.** Three calls did not note the block that they had verified, and the command saved its position only at its end.

**Fix.** They note it. The command saves the position before it shows or saves anything proved, so `kill -9` is covered too. If it cannot, it warns and does not fail, since a job would repeat a payment that is done. The page keeps a receipt's position on the disk before it shows the receipt.

**Test.** `BackwardReadsTest`. The review's own test failed before the fix.

**Cost.** A command writes and syncs a small file each time that its position rises: in a run, once for each block.
