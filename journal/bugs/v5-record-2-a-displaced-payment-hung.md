# After a stall, a payment that had lost its number hung for two minutes

**Found by** a model that checked the record of real networks. One node was down and another paused for 28 s. Afterwards the TypeScript library asked each live node 16 to 18 times for the same proof.

**Cause.** It wants a word from every node before it accepts that a number is used, and always asks the node that it has asked least. The dead one had failed 17 times while the others' tries stayed open.

**Fix.** A node that is asked counts as asked at least as often as any other, in both libraries. So every node has its turn within two rounds. To reset the counts at the first proof would have mended only this caller.

**Tests.** `FailoverTest.aNodeThatKeptFailingWhileTheOthersStalledSoonGetsItsTurnAgain`, and the same in `policy.test.ts`.
