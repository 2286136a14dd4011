# clients-29: `--out` replaced a symbolic link

Found by a tester, and by a review as a lead.

**How it showed.** The file behind the link kept the old statement.

**Cause.** `WholeFile` renamed over the path.

**Fix.** It follows links, and writes a device, a pipe or a dangling link in place. A tester found that this alone replaced the file behind `/dev/stdout`, so that is refused.

**Test.** `OutputTest.aStatementIsSavedBehindASymbolicLink` and `aFileThatTheOutputIsAppendedToIsNotReplaced`.

**Cost.** None.
