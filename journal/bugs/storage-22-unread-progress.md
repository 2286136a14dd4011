# storage-22: one failed read of `progress` sent an archive back to the genesis

Found by a review.

**How it showed.** It held 128 blocks, and said 0.

**Cause.** Any exception was taken for "there is none".

**Fix.** A store that fails now stops the start, with its error. `progress` also has a checksum: with a flipped bit the archive could have attested to what it never stored.

**Test.** `ArchiveFaultsTest.aProgressThatCannotBeReadIsNotTakenForNoneAndADamagedOneIsNotBelieved`.

**Rerun.** The review's case was in-process, and failed on the old code. The test above is that case, and passes.

**Cost.** Format: `progress` is 32 bytes longer.
