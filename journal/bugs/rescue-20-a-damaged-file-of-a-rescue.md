# rescue-20: damage to what a rescue keeps in the data folder was believed, or not named

Found by a tester, in the fix of [rescue-13](rescue-13-a-fast-clock-releases-locks.md).

**How it showed.** With `rescue-endorsed` damaged, `endorse` said only "the input ends too soon", in every later rescue.

**Cause.** That file, the notes and the lock had no checksum.

**Fix.** All three have one. The error names the file, and says to delete it.

**Test.** `DataFolderTest.aDamagedFileOfARescuesIsNamedAndNotBelieved`, which was seen to fail without the fix.

**Cost.** The files' format.
