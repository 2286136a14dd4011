# clients-77: the page gave up on a slow host's offer, and left a newcomer an empty form

Found by a browser test that failed on a busy machine.

**How it showed.** The network's id and its nodes were never filled in. Any browser test could fail so.

**Cause.** The page dropped the request after three seconds.

**Fix.** It still shows the form by then, but goes on waiting, and fills in what the member has not.

**Test.** The last case of `hosting.test.ts`.
Seen to fail before the fix.

**Cost.** None.
