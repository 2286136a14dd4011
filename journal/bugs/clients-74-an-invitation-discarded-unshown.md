# clients-74: the page discarded an invitation that it had not shown

Found by a tester, in the fix of clients-60, on real nodes. Twins: clients-60.

**How it showed.** A steward made a link, and looked at another tab of the page before the answer came. No link was shown, and making it again opened a second account. Nobody had the first.

**Cause.** The draft was discarded once the link was handed to the view, which might be gone by then.

**Fix.** It is discarded when the steward presses "Done". Until then, making a link for that name shows the same one, and the page says so.

**Test.** The second case of `web/browser/invitation.test.ts`, which failed before the fix.
The tester's script holds on four real nodes now.

**Cost.** The key stays in the browser's storage until "Done". A steward who never presses it gets the same link for a second member of the same name.
