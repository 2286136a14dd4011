# operate-1: `prune` locked a node of version 1 out of its network

**Found by** a tester of the operators' tools, on real nodes. `commons prune` on a folder of version 1 said nothing, and converted it. The old release then refused the folder, and the new one had no peers.

**Cause.** `DiskPruning` carried the folder over with no proof of the move. The supervisor prunes by the same code when it starts on a full disk.

**Fix.** Pruning refuses a folder that `awaitsTheMove`, and the command also one in which no node has run. `doctor` used to say of such a folder that this release speaks its version, and now warns.

**Test.** `Version1DataTest.pruningAndTheDoctorLeaveAFolderToVersion1UntilTheMove`, seen to fail without the fix. The tester's script passes with and without its trigger.
