# 532: an attestation names its epoch

**The problem.** An attestation named only a height and a number of pages. A rescue gave up blocks that held three of them. Anyone could send them again once the new history was as high, and the ledger then
released blocks that no archive had. On four real nodes whose disks were replaced in turn, 73 of 76 receipts from after the rescue were gone.

| Option | |
|---|---|
| Name the hash of the last block | The rules cannot check it: the state holds no old hashes, and a node that came by a snapshot has no old blocks |
| Name any epoch of this history | The epoch that a rescue cuts short is one, and its later blocks are the very ones that were given up |
| Name the present epoch's identity | Chosen. It fixes all history before the epoch, and a rescue always ends the epoch |

An attestation that is under way as an epoch ends is refused, and the next follows within 20 s. Version 1's kind stays readable, since blocks hold it, and is always refused.

## The archive's own side

That rule is sound only if an archive holds the history of the epoch that it names. It goes back at each restart, and noted that by a mark named after the restart's epoch and height. Two things were wrong with that, found by reading:

- Two rescues from one backup have the same epoch and height, so it would not have gone back at the second.
- A rescue can itself be given up, for one from a later disk. The archive went back only to the later restart, and kept the first rescue's blocks and lines below it.

Its `progress` now lists the identities of the restarts that it has followed. At a new one it goes back to the earliest that is no longer in the history (`RescuedArchiveTest.itGoesBackToBeforeARescueThatIsItselfGivenUp`).
It does so only on seeing a new restart: a lying node can hide an old one from an archive that has just started, and must not make it delete anything by that.

That test found a third fault, in every verifier: the first rescue's restart was still believed. It is signed in an epoch of the true history, and lies below that epoch's true end. Now no block but the known end may end an epoch.

**Still open.** The operators' votes to release name no epoch. After a rescue that gave them up they can be sent again until they expire, and then let go what has been ordered since as well.
