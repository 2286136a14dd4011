# clients-82: a pay run was called unapproved, by an answer whose position was not given

Found by a tester, on real nodes.

**How it showed.** The treasurer's node lagged. `pay FILE` said that the officers had not approved a run which they had, as if of the present.

**Cause.** Neither library's refusal held the block that it rested on.

**Fix.** Both do, and the command and the page give its position and time, for every such refusal. A node that lags still gets the run refused, and a repeat pays it.

**Test.** `MembersTest` and `members.test.ts`, at the run that is not yet approved.
The first was seen to fail before the fix. The tester's script still counts the sentence as a fault; it is now followed by "as of position 1, ... 15 s ago".

**Cost.** None.
