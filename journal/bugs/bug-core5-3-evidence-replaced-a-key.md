# core5-3: `roster export-evidence` replaced any file, even a key

**Found by** a tester of the promises, on real nodes with a convicted liar.

**Cause and fix.** The fix of k-15 had missed this command. It too now replaces only a file of its own kind.

**Test.** `SlipsTest.nothingIsSavedOverAKey`, seen to fail.
