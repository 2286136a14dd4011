# rescue-6: an emptied node counted as new in the next epoch as soon as it had signed a restart

Found by a tester, by reading. It is near [order-7](order-7-a-lost-disk-at-a-change-of-epoch.md).

**How it showed.** After `sign`, a node on an empty disk took that disk for its original one. If the restart came to nothing, because a late disk showed that the next epoch had begun long before, the node would be a witness there,
and could sign a slot again. Only the first half was run.

**The cause.** `sign` declared the folder new, which is true only if that very restart begins the epoch.

**The fix.** `finish` does it, for a node that has signed that restart and has not run since. `lock` marks an old folder as restored, since the file beside the key then no longer shows it.

**The test.** `RescuePlansTest.anEmptiedNodeCountsAsNewOnlyOnceTheRestartIsCertified`, which failed without the fix.

**The cost.** An emptied node that signs and leaves out `finish` comes back as after any lost disk.
