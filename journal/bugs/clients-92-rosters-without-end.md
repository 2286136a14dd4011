# clients-92: a liar froze the page for seconds at every read, and was not blamed

Found by a tester. A hole in the fix of clients-15.

**How it showed.** Before each true answer it put 62 MB of changes of roster that the client knew already. Each read took 3 to 7 s on the main thread.

**Cause.** The TypeScript library skipped known changes without counting them.

**Fix.** An answer must bring the changes in order, from the epoch that its request named. Anything else is a forgery.

**Test.** `web/test/slow-liars.test.ts`, which was seen to fail before.

**Rerun.** The tester's script passes on five real nodes, at d2ea0727.

**Cost.** None.
