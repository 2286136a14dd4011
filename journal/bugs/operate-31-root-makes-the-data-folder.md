# operate-31: `rescue`, run as root for a service that had lost its disk, locked the node out

Found by a tester. Twin: operate-28.

**How it showed.** Root's `rescue offer` exited with 0 and made a data folder of its own. The node, as its own user, then could not start.

**Cause.** Only a data folder that was there already had its owner compared.

**Fix.** The nearest folder that exists is compared.

**Test.** `RescuePlansTest.norADataFolderOfItsOwnWhereTheServiceHasLostIts`, which the tester saw fail before. Only root can run it.

**Cost.** None.
