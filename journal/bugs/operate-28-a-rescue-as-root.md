# operate-28: `rescue` and `audit`, run as root, wrote in a service's data folder

Found by a tester, by reading.

**How it showed.** They ran on a folder of another user's, where each leaves files that this user cannot change. The node's failure after that was not run.

**The cause.** Nothing compared the users.

**The fix.** Both refuse, and say which user to be.

**The test.** `RescuePlansTest.rootLeavesNoFilesOfItsOwnInAServicesFolder`, which fails without the fix. Only root can run it.

**The cost.** None.
