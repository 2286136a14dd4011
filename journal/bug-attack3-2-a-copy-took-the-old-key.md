# attack3-2: A copy of a node took the old key, and an honest seat was convicted

**Found by** a tester of the fix of [operate3-3](bug-operate3-3-a-restart-before-the-vote-on-new-keys.md), on real nodes. A co-op copied its folder to a new machine, made new keys there, and started that node to await the vote. It took the retired keys, which the old machine was still using.

**Cause.** That fix took a `*.signed` file for proof that the keys run nowhere else. Every copy of the folder has it.

**Fix.** `coop init` leaves a note only if a node holds the folder's lock at that moment. The note names the retired file's inode and time of change, which no copy has. Without a note that fits, the node takes no former keys.

**Test.** `KeyChoiceTest.norThoseOfAFolderThatWasCopied`. It uses the note, so it was not run against the old code. The tester's script passes, and so does operate3-3's.

**Left.** A clone of the whole disk, made after the command, passes for the original. A node whose keys were made while it was stopped waits for the vote, as before operate3-3. The manual says both.
