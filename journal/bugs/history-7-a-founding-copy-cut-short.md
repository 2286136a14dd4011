# history-7: a copy of `founded/` that lacked a file made the node exit

Found by a tester.

**How it showed.** Without the checkpoint's file the node exited at every start. The manual says that it fetches the state from its peers if the copy is damaged.

**Cause.** The missing file was not reported as damage.

**Fix.** It is, if the folder is there. A folder that is not may be mistyped, and still stops the start with a clear message.

**Test.** `FoundingCopyTest.aCopyThatWasCutShortIsDamaged`, which was seen to fail before.

**Rerun.** The tester's script exits with 0.

**Cost.** None.
