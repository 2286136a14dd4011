# clients-78: a rent that was set up again with an earlier `--from` was collected twice in the month

Found by a tester, in the fix of clients-50, on real nodes. Twins: clients-50, clients-76.

**How it showed.** After a change of key the tenant repeated her first command, with its `--from` of last month. This month's rent was taken a second time.

**Cause.** Any `--from` skipped the check for a paid month, but a mandate from an earlier month is due at once.

**Fix.** Only this month or a later one skips it. The page offers no earlier month.

**Test.** `RepeatsTest.aRentThatIsSetUpAgainIsNotCollectedTwiceInOneMonth`.
Seen to fail before the fix. The tester's script holds on four real nodes now.

**Cost.** None.
