# attack3-1: A node that was paused during the vote on its new keys stayed out

**Found by** a tester of the fix of [operate3-3](bug-operate3-3-a-restart-before-the-vote-on-new-keys.md), on real nodes. The node had run since before the keys were made. It said `stalled` until it was restarted by hand.

**Cause.** `KeyChoice` compared files. The node had started with `node.key`, so there seemed to be nothing else to try, though that file now held other keys. After a second `--new-node-key` it also never tried the first new keys.

**Fix.** It goes by the keys in the files. While it is cut off, it tries each that its roster does not seat, and the seated ones in between.

**Tests.** `KeyChoiceTest.oneThatHasRunSinceBefore…` and `oneThatStaysCutOff…`, seen to fail without the fix. The tester's script passes with and without its trigger.
