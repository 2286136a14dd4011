# k-79: a removed device read on in a large closed space

**Found by** reading, in [672](../decisions/672-closed-spaces.md), and written into the manual as a limit.

**The cause.** In a space of over 32 members, whoever posted checked only their own keys. A stolen key got every post until its owner's next visit.

**The fix,** in both libraries. Whoever seals checks every member's keys, at any size. A mere visitor checks only their own. The threshold is gone, and so is the page's watch for removed keys.
A first try had the command tend all spaces after `access revoke`. That left out removals by guardians, and a kill between the two steps.

**Tests.** `ClosedSpacesTest.aRemovedKeyReadsNoMoreOfALargeSpace...`, and the last of `web/test/key-log.test.ts`. Both failed without the fix.

**The cost.** Each post reads one card for each member, and three if it begins a key epoch. At 10,000 members, a removal and the next post now take:

| | The command | The page |
|---|---|---|
| One group is made anew | 6.9, 7.1, 6.9 s (672: 3.9 to 4.5) | 7.4, 7.2, 8.4 s (2.1) |
| All are | 13.3 s (14.0) | 17.2 s (9.1) |

That is one run of `npm run benchmark -- closed`, with four real nodes on four shared cores. The older code was not timed again.

## Still open

Each has a test that is expected to fail, in `ClosedSpacesTest` or `SealedReferencesTest`.

| Id | What happens | Why it stays |
|---|---|---|
| k-80 | A text that was encrypted just before a removal opens to the removed key | Its author cannot know of a removal that has not reached them, and a node has the ciphertext as soon as it is sent. Refusing it does not take it back. Forward secrecy needs state on each device, which 672 rejected |
| k-51 | A post fails after eight tries if members come and go faster than a key epoch is made. The fix above makes that take longer | After a departure that is the promise itself. A join need not end the epoch, but then a newcomer could not read the next posts. That change of the rules was not tried |
| k-30 | A payer can send an envelope that the payee cannot open, and still prove its text | The ledger could check an envelope only by a proof about its ciphertext, which would be a new cryptographic primitive. The payee does see `(sealed)` at once |
