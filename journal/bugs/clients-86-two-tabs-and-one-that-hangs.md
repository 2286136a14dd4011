# clients-86: the page paid twice if one tab hung while it signed, and the member paid in another

Found by a tester, in the fix of clients-75, on real nodes.

**How it showed.** "Pay now" hung. The member opened the page again, and paid. The first tab woke, and paid too.

**Cause.** The page looked for an equal payment only before it signed, and signing waits for a node.

**Fix.** It looks again before it stores the action, under a lock that all tabs share. A page that is served without HTTPS has no locks, so there two tabs could still pass in the same few milliseconds: that is clients-95.

**Test.** The first case of `tabs.test.ts`.
Seen to fail before the fix. In the tester's script that case now pays once; its control then stops, at the confirmation that is still open.

**Cost.** None.
