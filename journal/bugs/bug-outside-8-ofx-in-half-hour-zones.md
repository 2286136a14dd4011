# outside-8: OFX times were read wrongly in half-hour zones

**Found by** a tester of outside formats. libofx took India's `[+05.30]` for 5.3 hours. Other programs read minutes there, so neither spelling is safe.

**Fix.** Both languages write the same moment with an offset of whole hours. It is rounded towards noon, because many programs ignore the offset, and would otherwise put a payment of 00:10 on the day before.
`commons verify` compares a file with what its proof gives, so it respells the times of a file that version 2 saved.

**Tests.** `SavedFilesTest.anOfxFileHasWholeHoursAndAnOlderOneStillVerifies`, and "a statement's files have the device's days".
The tester's script passes, with and without its trigger.
