# clients5-6: Ended bylaws gave back too much memory, which halted every node

**Found by** a tester of the clients, on real nodes. Two members took a treasury's memory below zero, and all four nodes halted, also after a restart. It came with [the fix of k-101](bug-k-74-what-an-old-board-keeps.md), so only version 3 had it.

**Cause.** The bylaws' price depends on the size of the board. It was charged by the board in the record, but given back by the one in office. Those differ while a motion has come due and is not yet written down.

**Fix.** Both go by the record. The new board is priced when it is written down, with whatever bylaws are left by then.

**Test.** `MembersVotesTest.alsoIfAnotherBoardHasComeByTheClock`. Without the fix, 3,360 bytes too many came back. The finder's script passes on real nodes, and so does its control.
