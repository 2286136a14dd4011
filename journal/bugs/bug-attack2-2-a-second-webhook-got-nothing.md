# attack2-2: Of two webhooks that differed only in their user, the second got nothing

**Found by** a tester who attacked the fix of [outside-7](bug-outside-7-a-webhooks-password.md), on real nodes. That fix caused it.

**Cause.** A webhook's name left out the user with the password, so the two shared one queue.

**Fix.** It leaves out only the password.

**Test.** `MirrorNoticesTest.twoUsersAtOneAddressBothHear`.
It fails without the fix. The tester's script passes.
