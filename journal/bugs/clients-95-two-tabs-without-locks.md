# clients-95: on a page without HTTPS, two tabs could make the same payment at one moment

Found while mending clients-86, and listed then as a limit. Twin: clients-86.

**How it showed.** Two tabs each looked for an equal payment, found none, and stored their own. If one had signed in vain before, their numbers differed, and both were paid.

**Cause.** Looking and storing were one step only under a Web Lock, and a page that is served without HTTPS has none.

**Fix.** No page uses a lock now. The database names the newest action that was stored. A tab reads that name, looks, and stores its action in a transaction that does nothing if the name has changed; then it looks again (`Shelf.keepChecked`).
So a tab that is frozen while it looks no longer holds up the others either.

**Test.** `tabs.test.ts`, "nor do two tabs without locks", on a real node. Seen to fail before the fix, with both paid.

**Cost.** One more read of the browser's database for each action.
