# attack2-1: a failed hand-over kept a new member from her account

**Found by** a tester who attacked the fix of [clients-4](bug-clients-4-sealed-for-the-invitation.md), which caused it.

**How it showed.** With the co-op's quota for posts used up, `link join` used the link up, failed at the hand-over of references each time, and never noted the account.

**The fix,** in both libraries. Joining succeeds without the hand-over. The command and the page say to keep the link, and to use it again later, which repeats only that step.

**The test** is `HandingOverTest.sheJoinsThoughThatCannotBeHandedOverYetAndARepeatDoesIt`, which failed without the fix. The page's message has no test.
