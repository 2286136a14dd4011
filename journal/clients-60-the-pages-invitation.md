# clients-60: the page keeps an invitation's key only in memory

Found by a tester, by reading. Twins: clients-54. **It is open,** and no fix has been tried.

**How it showed.** A steward makes a link, and the page is closed or reloaded before the answer comes. The account is opened, and its link is never shown. Making it again opens another. The first holds no credits, and nobody has been told its number, but it stays in the co-op's memory.

**Cause.** `inviteMember` makes the key and sends the action without the page's outbox.

**Fix.** None yet. The page could keep the key and the signed action on its shelf until the link is shown, as the command does.

**Test.** `web/browser/invitation.test.ts`, an expected failure.
