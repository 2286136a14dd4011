# door-31: a node that was catching up gave a proof from its old state

Found by the check from outside.

**How it showed.** An emptied node took an action while it replayed. When the replay used that number, it answered with the proof that the action was closed: true, but with the account as it was long before. Promise 36 says that it answers no client yet.

**Cause.** `Reads.serve` concluded an action that had been taken before it asked whether the node serves.

**Fix.** Such a node says that the outcome is unknown, and that the same bytes may be sent to any node. A receipt is still given, since it is final.

**Test.** `PendingActionsTest.norThatAnActionWhichItHasTakenIsClosed`, seen to fail first. The trial `losers`, which broke the promise 9 and 8 times with the seeds 74304 and 74312, keeps it with both.

**Cost.** That client needs one more request.
