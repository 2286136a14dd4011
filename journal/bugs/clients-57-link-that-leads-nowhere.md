# clients-57: half a file was left behind a symbolic link

Found by a tester, by reading. Twins: clients-29.

**How it showed.** A write that failed left half a file, if its name was a link to a file that was not there yet.

**Cause.** Such a link was taken for a device, and written in place: not whole, not synced and not private.

**Fix.** The link is followed, and its target is written as any other file.

**Test.** `WalletTest.aFileBehindALinkThatLeadsNowhereYetIsWrittenWholeOrNotAtAll`. It failed before the fix, and is the first case.

**Cost.** None.
