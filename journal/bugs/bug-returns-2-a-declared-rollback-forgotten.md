# A node signed twice, since `--restored` was noted only in its data folder

**Found by** a fresh disaster, seed 73000092, at `d54533bb`. It breaks the guarantee that a node does not sign twice "whatever happens to its data folder".

1. A whole machine is put back, `*.signed` included, and its operator rightly says `--restored`. The node notes that in its data folder, and waits.
2. The network is stalled, so the node signs nothing.
3. Its data folder alone is put back once more, from the same backup. That takes the note away.
4. The old log now agrees with the old `*.signed`, so the node takes its disk for the original. No peer that is up shows its event of round 54 in time, and it signs that round again.

**The cause.** The operator's word is about two things, the folder and the file beside the key, and was kept with only one of them.

| Option | |
|---|---|
| Delete `*.signed`, which then counts as unknown | It also holds the restart that the key has signed in a rescue, which must never be forgotten |
| A flag in that file | An older release would take the file for damaged, and forget the same |
| A false identity in it, as `abandonFrom` writes | A log of a later epoch would still cover it |
| **An empty file beside it,** `*.restored.signed` | Chosen. Backups that leave out `*.signed` leave it out too |

While that file is there, no log counts as current. It goes at the three points at which the folder's note goes: when the key has signed again, when a rescue is finished, and when the node is declared new.
The other causes of the folder's note, such as a damaged log, say nothing against `*.signed`. A start that still waits for the move from version 1 notes the word in the folder alone.

**Tests.** `DisasterTest.aDeclaredRollbackOutlastsTheDataFolder` is the seed, which failed before. `LastSignedTest` has the file's part.
