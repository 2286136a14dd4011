# attack3-2: A copy of a node took the old key, and an honest seat was convicted

**Found by** a tester of the fix of [operate3-3](bug-operate3-3-a-restart-before-the-vote-on-new-keys.md), on real nodes. A co-op copied its folder to a new machine, made new keys there, and started that node to await the vote. It took the retired keys, which the old machine was still using.

**Cause.** That fix took a `*.signed` file for proof that the keys run nowhere else. Every copy of the folder has it.

**The first fix** had `coop init` leave a note if a node held the folder's lock. A clone of the whole disk had that note too. And a node whose keys were made while it was stopped, or whose files then changed their owner, waited for the vote again.

**Fix.** There are two defences.

1. The node writes the note itself, once peers have answered its seated keys. It names the key file's inode and time of birth, and the machine's first hardware address (`Whereabouts`). Without a note that fits, it takes no former keys.
2. A clone may have even that address, and has the new keys as well. So a node whose disk looks current, though a peer holds a newer event of its own, listens for 15 s before it signs. An event of its own that no former self can have made then halts it (`DoubleSignGuard`). We thought that this covered any clone. A tester showed that a copy whose disk is known to be old, such as a backup, neither listened nor halted ([attack5-2](bug-attack5-2-a-copy-from-a-backup-signed.md)).

**That note never went stale,** as a tester of the fix found by reading. A machine whose seat had since moved to a spare still took the old key. A node on retired keys now gives them up, and deletes the note, at the first event of theirs beyond its `*.signed` (`FormerKeyWatch`, `KeysBeforeTheVoteTest`).

**That holds only while peers still have the spare's events.** The test failed on a busy machine, where more rounds passed during the node's start. [attack5-1](bug-attack5-1-a-silent-spares-keys.md) has the mend.

**A wrong guess.** It first listened for 5 s, and on real nodes the seat was convicted in one run of two. The clone takes the original's links, and the original waits 6 s before it dials out of turn.

**Tests.** `DoubleSignGuardTest.aCloneOfARunningNode…`, `KeyChoiceTest`, and `KeysBeforeTheVoteTest.nodesThatRestartBeforeTheVote…`, which no longer writes the note by hand. The first, and `KeyChoiceTest.butOtherPermissions…`, were seen to fail. No test changes the hardware address. On real nodes, a copy with the original's inode halted without a conviction, once under load and once idle.

**Cost.** A machine that was rolled back without `--restored` votes 15 s later. A container that gets another hardware address between the command and the vote waits for the vote.

**Left.** Two copies with the same keys that start at the same moment, or of which one is cut off while the other listens, can still both sign. Each then hears just what it would hear if it were alone.
