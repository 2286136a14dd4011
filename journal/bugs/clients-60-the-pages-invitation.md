# clients-60: the page kept an invitation's key only in memory

Found by a tester, by reading. Twins: clients-54.

**How it showed.** A steward made a link, and the page was closed or reloaded before the answer came. The account was opened, and its link was never shown. Making it again opened another.

**Cause.** `inviteMember` made the key and sent the action in one step, with nothing stored.

**Fix.** The library has the two steps, `draftInvitation` and `invitationOf`. The page keeps the draft, under the member's name, from before it is sent until the link is shown. Making the link again sends that same action.

**Test.** `web/browser/invitation.test.ts`, which is the first case, and was an expected failure.

**Cost.** One sync before an invitation is sent. The key of an empty account is in the browser's storage until its link is shown.
