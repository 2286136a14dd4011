# load-17: one liar could keep the network at three fifths of its capacity

Found by a tester, in the simulator, in the fix of [load-13](load-13-a-return-into-an-overload.md), which caused it.

**How it showed.** One node of four claimed to be 40 blocks behind, and to be moving. With ledgers that could apply 1.3 times the load, 1,001 actions were open after 75 s and growing, against 17 without it.

**Cause.** The others left time to any peer whose claim rose, for as long as it did.

**Fix.** A node slows only two minutes of its ledger's work in an hour, for all peers together. A liar can so take about a fiftieth of the capacity, most of it in one stretch of 200 s.

**Test.** `SharePacerTest.aLiarThatReplaysForEverHoldsUpAThirtiethOfTheBlocks`, seen to fail first. The tester's run of 75 s lies within the ration, and so is unchanged.

**Cost.** A node that must gain more than 80 s on an overloaded network, or that returns after a liar has spent the ration, gains only that fiftieth until the load falls.

**Since [542](../decisions/542-nobody-waits-for-a-slow-node.md)** no claim of a peer slows a node at all, and that test has gone with the pacer.
