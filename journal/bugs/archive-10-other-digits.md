# archive-10: an archive on a Persian machine named its objects with other digits

Found by a tester.

**How it showed.** The archive attested, and the nodes dropped their blocks. But no node could read one from it.

**Cause.** The numbers in the objects' names were formatted in the machine's language. A node in such a language could not read any other archive either.

**Fix.** They are formatted in none. The command sets none for all else that it prints.

**Test.** `ArchiveStoresTest.theObjectsNamesAreTheSameInEveryLanguage`, which was seen to fail before.

**Rerun.** The tester's script exits with 0, also when it waits until blocks are released.

**Cost.** None.
