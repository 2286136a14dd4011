# operate5-4: `audit` failed a sound folder after a text was given up

**Found by** a tester of the operators' tools, by reading. It was not run on real nodes.

**How it showed.** The seats gave up a text that they all lacked, and a node stopped before its next checkpoint. `audit` said that its state had a wrong post.

**Cause.** The audit excuses a missing text if a later block erases it, but knew only erasures by an action.

**Fix.** It also excuses the texts that later blocks' holds call lost. It does not count those holds, so one seat's word can hide a missing text from it until the next checkpoint.

**Test.** `AuditOfALostTextTest`, seen to fail without the fix.
