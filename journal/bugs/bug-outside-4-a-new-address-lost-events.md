# outside-4: A new webhook address lost the waiting events

**Found by** a tester of outside formats, on real nodes. The receiver's token changed, and the mirror was started with the new address. The calls that had failed meanwhile were never sent. A run without `--webhook` queued nothing at all.

**Cause.** The command line was the only list of webhooks.

**Fix.** The database has the list, and every run queues for all of it. One new address takes over from one that is no longer given. With more than one of either, nothing says which is which, so the old calls wait and the command says so. Only `--forget-webhooks` drops calls.
Refusing to start was not chosen: it would stop the members' warnings too.

**Test.** `MirrorNoticesTest.dropsNoCallUnlessItIsToldTo` fails without the fix, and also opens a queue as version 2 left it. The tester's script passes.
