# rescue-9: a node that missed a rescue, and whose log decided more than it saved, halted for good

Found by a review, by reading.

**How it showed.** On real processes it made another block at the restart's height, started again, made it again, threw its ledger away, and after the third repair stayed halted.

**The cause.** A restart is the one block that does not follow from the events. Each repair kept the log, which decided the same round again.

**The fix.** When the certified block that a node differs from ends its epoch, the data folder notes that. From then on the node has no seat in that epoch, and only follows its blocks. It still keeps the evidence, which is the record of what the rescue left out.

**The test.** `RescuePlansTest.norFromComingBackWithoutAnyStepOfTheRescue`, which fails without the fix.

**The first case again.** On real processes the node halted once, kept its ledger, and served in the new epoch.

**The cost.** One more file in the data folder. Such a node still halts once, and starts again by itself.
