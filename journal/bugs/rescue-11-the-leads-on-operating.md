# rescue-11: the leads on restoring, rescue and the operator's tools, and what came of each

A review and testers had these by reading. This entry is no bug of its own.

| Lead | What came of it |
|---|---|
| An ordinary block passes for a restart | Mended with [operate-2](operate-2-a-lying-planner.md), and now tested |
| A node that stays away, and decides more than the plan | Worse than was thought: [rescue-9](rescue-9-a-node-that-missed-the-rescue.md) |
| `finish` tells a node that contradicts the restart that all is well | Mended before: `RescuePlansTest.onceOneHasSigned...` |
| `sign` after `finish` says to plan again | It now says that the plan is not locked, or is finished |
| A new operator's key unasked; a backup of retired keys; a quote that never ends | operate-21, operate-20 and operate-18 |
| A replaced key in the last blocks; late events after a restart; new in the wrong epoch | rescue-4, rescue-5 and rescue-6 |
| Being told of an old disk is forgotten | rescue-8 |
| A halt forgotten; two states in the heap; one operator's key for two seats; a former id; root; texts of posts to come | operate-24 to operate-29 |
| `doctor` with TLS | operate-22 |
| More than seven nodes, one that only dials out, and commands that are killed | Held, once. Of ten real nodes four lost their disks, and each command was first run under a `kill -9` after 1 to 5 s. The three nodes that were asked had every receipt |
| A loss of power | Held, once, with the outside check's disks, which drop what was not synced: `outside.js run --seed 28112 --nodes 4 --seconds 70 --rate 60 --trial rescue,posts,recall`, through two rescues. No real plug was pulled |
| The packed release | `.ci/release` passes with the step `lock` |
| The systemd unit | Held, once, without systemd itself. A node ran with the unit's options for Java, its filter of system calls and address families, a user of its own, a read-only system and a private `/tmp`. It ended with 143, came back on an empty disk, was needed for receipts, and had all 1,741 |
| No test isolates the check of a peer's key in `AncestorSync` | One does now, and a second check was missing: rescue-15 |
| A fast clock; a state without the newest page; a damaged note of ended epochs | rescue-13, rescue-14 and rescue-16 |
| A quorum of stolen, locked officers' keys ends a halt | It does, and can approve nothing: `LockedGuardiansTest.aQuorumOfLockedOfficers...`. ACCESS.md says so. Unlocked, such a quorum can spend anyway |
| `OpenElectionTest` does not assert that an election opened | By reading it does: the height must stand still while the rounds go on, and it fails otherwise |
| Too low an epoch given to `endorse` | No command can know better: see [rescue-2](rescue-2-a-planner-chooses-the-roster.md). It takes operators who all go against the manual |
| A disk that turns up after the lock | No fix is possible. Until then the others see what they would if it had burnt, and must be able to sign. Once a liar may hold enough signatures, a second restart would be a second history. Each operator has named that disk in `--without` |
| An archive's catalogue from an older release; an operator's account that is opened just after a gap | No network has an older catalogue, and one that does not decode is written anew from the blocks. Such an account's chain is asked for like a dormant one's, which works since history-1: `ReleaseVoteTest...ThoughAnOperatorHasANewAccount` |

**The review's cases again,** on real processes, with `lock` and `--epoch` added to their commands, after rescue-8 and before rescue-9. All passed at the first run: the whole manual under load (9,525 receipts on each node at the end), two rescues with an archive,
operate-1, 2, 3, 5, 6, 7 and 8, order-1 with a lying and with an honest planner, and storage-7.

**The models.** `DoubleSignModelTest` drives the real guard. It finds operate-1, order-7, rescue-7 and known-2 when their rules are taken out. With all rules it finds nothing: with a liar and one fault through a change of epoch, and three
within one; and once, by hand, two through a change, which is eight million states. `RescueModelTest` shares no code with the commands. It finds operate-2, operate-3, rescue-2 and rescue-3 in the same way, and nothing with all rules.
It leaves out posts' texts and who has a state, and so could not have found [rescue-10](rescue-10-a-planner-leaves-out-a-text.md).
