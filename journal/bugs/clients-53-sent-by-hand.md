# clients-53: a payment that was sent by hand was made again by the job that still retried

Found by a tester, by reading. Twins: clients-3.

**How it showed.** A job's payment timed out. Somebody followed the advice `commons send pending/FILE`, and the job's next retry paid again.

**Cause.** `send` removed the pending file, which is all that tells the job's retry from a new payment.

**Fix.** When it is given the pending file itself, `send` leaves an action that is done where it is, as `outcome` does, and says so. Any other file is its own to settle.

**Test.** `RepeatsTest.aJobThatRetriesPaysOnceThoughItsActionWasSentByHand`. It failed before the fix, and is the first case.

**Cost.** After such a `send`, the next equal payment needs `--again POSITION`; within 30 minutes it otherwise counts as the repeat, with a note.

**Since then** the rule of [clients-61](clients-61-a-repeat-that-fails-beside-one-that-succeeds.md) has replaced what this says of payments.
