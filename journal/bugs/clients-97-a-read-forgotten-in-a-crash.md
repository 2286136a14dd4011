# clients-97: the page's reads went backward after the browser was killed

Found by a tester, in the fix of clients-12, on real nodes. Twins: clients-1, clients-12.

**How it showed.** The page showed a payment that had come in, and the browser was killed. Opened again, it reached only a node that lagged, and showed the old balance as checked, with no payments.

**Cause.** Only a receipt's position was kept on the disk. A read's was in `localStorage`, which a browser writes out seconds late.

**Fix.** Every read keeps its position on the disk before it is shown, in a transaction that only ever raises it, so that no other tab can lower it either. A new balance is kept likewise: with the position alone, the page showed the older one as the last that was checked.

**Test.** `crash.test.ts`, "a balance that was shown is not gone behind". Seen to fail before the fix. The tester's script holds on four real nodes now.

**Cost.** One synced write for each read whose position has risen, and one for each new balance. A database that does not answer is waited for no longer than 2 s, and the position is then only in `localStorage`.
