# operate-35: the genesis and `node.conf` were not synced, and a damaged `version` was not named

Found by a review, by reading. Twin: [rescue-23](rescue-23-a-new-ledgers-folder.md).

**How it showed.** After an emulated loss of power, a `node.conf` that had just been written was gone. The genesis was written in the same way. A node whose `data/version` was damaged refused to start, and did not say which file was at fault.

**Cause.** Plain writes, and a parser's error that was passed on as it was.

**Fix.** `coop found` and `coop configure` sync what they write, with its folders. The refusal names the file, and says when it may be deleted.

**Tests.** `VolatileDiskTest.soDoesANewConfiguration` and `SetupTest.aFolderWhoseVersionIsDamaged`, which were seen to fail without the fix. The genesis has no test of its own.

**Cost.** A few syncs, once.
