# clients-1: a browser that was killed forgot its new key, and its waiting payment

Found by a review. Twins: clients-7, clients-12.

**How it showed.** A newcomer joined, Chromium was killed, and the page had no key while the link was used up. A payment that showed "Waiting" was gone after a kill, and could be made again.

**Cause.** The key's name, the account and the outbox were in `localStorage`, which a browser writes out many seconds late.

**Fix.** `Shelf.keep` also writes a fact to IndexedDB with strict durability, and the page waits for that before it goes on; a start puts the copies back. That holds for the network, the key's name, the account, each action, and the position of each receipt. The secret key is written strictly too. A join that was cut short just before its end can be repeated.

**Test.** `web/browser/crash.test.ts` kills Chromium. A loss of power was not tried. The review's own test failed before the fix.

**Cost.** Three syncs of the device's disk for each action, of which one is before it is sent, and one more read of a database at the start; neither was measured. A browser whose database does not answer can look, but not act, as before.
