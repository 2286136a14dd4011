# k-69: A node read an archive only at its name's first address

**Found by** reading what operate-37 had left. The JDK's HTTP client tries one address, and cannot be told which.

**Fix.** `HttpReads` uses Apache's client, which the S3 library had brought already, and gives it the address that `NameLookup` finds. `HttpGet` was not used, since it opens a connection for each of an answer's twenty reads. The limits on time and length stay, and redirects are still not followed.

**Test.** `BucketTest.anArchiveIsFoundAtTheSecondAddressOfItsName`, seen to fail without the fix.

**The other half is right as it is.** An archive does not attest beyond a file that it cannot read and nobody else has. The nodes prune by those attestations.
