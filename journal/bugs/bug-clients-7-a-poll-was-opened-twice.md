# clients-7: A repeated `poll open` opened a second poll

**Found by** a tester of the clients, on real nodes. The command timed out in a short stall, and called a repeat safe.

**Cause.** A repeat draws up another roll, so the outbox took it for another action. The command's own check looked only at the ledger.

**Fix.** It first brings each pending poll with that question to its end, and then looks at the ledger. Handing the pending operation to the outbox was tried first, and dropped: had that action expired, it would have been signed anew with its old quorum and roll, whatever was typed now.

**Test.** `PollCommandsTest.aRepeatFinishesThePollThatWasLeftPending`.
The tester's script passes, with and without its trigger.
