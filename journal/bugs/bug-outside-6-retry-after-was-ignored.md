# outside-6: `Retry-After` was ignored

**Found by** a tester of outside formats, on real nodes. After a 429 that asked for 120 s, a push and a webhook were each sent four more times in 16 s.

**Cause.** `Courier` gave only the status, and each push had a backoff of its own.

**Fix.** A webhook waits as long as it is asked to, and so do all pushes to one service. The wait is at most an hour, so that a wrong header cannot outlast an owner's three days to object. It is not kept over a restart.

**Test.** `MirrorNoticesTest.waitsAsLongAsAReceiverAsks` fails without the fix. The tester's script passes.
