# k-14: an unreadable part with a lost stripe was never mended

**Found by** reading, and left as a limit in entry 740.

**The cause.** A file that cannot be read may yet be sound, so only a whole one may replace it. If one of its 64 stripes could not be rebuilt, the other 63 were thrown away at each try.

**The fix.** They are stored beside the file, as its *spare*, which is read only while the file cannot be. A whole part deletes its spare, and the erasure of a lost period's remains covers spares too.

**The test.** `ShardHoldersTest.aPartThatCannotBeReadGetsItsOtherShardsBackThoughOneStripeIsLost` failed without the fix. It is simulated, and no real bad sector was tried.
