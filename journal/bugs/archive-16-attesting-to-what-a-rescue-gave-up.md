# archive-16: an archive attested to blocks that a rescue had given up, and the true ones were lost

Found by a tester, on real processes.

**How it showed.** A rescue restarted at block 101, and the archive had taken the blocks up to 320. Once the network was that high again the archive attested to 320, and the ledger released blocks that no archive had.
After the disks had been replaced in turn, 331 receipts from *after* the rescue were given by nobody. The archive never attested again, since its lines did not go on.

**Cause.** An archive took what it held for final, and never compared it with the end of an epoch.

**Fix.** At each restart that it learns of, the archive stops its other threads and goes back to before it, once, whether or not anything was given up (`Restarts`, `Archiver.goBackTo`). It drops the lines from there on and the unreleased pages that no longer prove themselves,
and keeps a copy of the segments that were given up. It signs no attestation while a restart is due. Its client forgets the position that it had seen, which no node may have any more.

**Tests.** `RescuedArchiveTest`: an archive that is started again, one that runs through it, and a crash at each write of going back. All were seen to fail with restarts not recognised.

**Rerun.** The tester's script, with the archive running throughout, exits with 0: all 3,489 later receipts are given, and the audit passes. So it does with the archive stopped during the rescue.

**The limits,** all by reading. An attestation that was signed before the rescue can still be ordered after it; the archive has then gone back, and is taking the true blocks. If a block that was given up erased an older post, the archive has blanked that text,
and may be held up at that page until the post is erased again. If the dropped volume of lines came just after a gap, the nodes must still have the lines that tell its chains. `rescue plan` cannot read an archive.

**Cost.** A new object for each restart. Every rescue has an archive write up to four hours of lines again, and attest to less meanwhile. An archive from before this fix goes back to its first restart, once.
