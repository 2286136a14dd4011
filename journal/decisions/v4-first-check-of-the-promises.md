# The first check of version 4's promises

Somebody who wrote none of version 4 read what had changed in the promises and their checks since `876a4b42`, and then ran `lab/outside` on real nodes.
**No run broke a promise, but the reading found two that were broken.** The last commit that was run is `56ac09ee`, so the check must be repeated after any later fix.

## The runs

Each is `lab/outside/outside.js run` with these options, run once, with a seed that nobody had tried. The nodes had eight cores of a machine whose load was 90 to 220 on 32, so the rates are low and the times say nothing.
No wait ran out, so no result had to be put down to starvation. No answer was unproved.

| Commit | Options | Faults | Actions | Receipts | Reads | Checks kept |
|---|---|---|---|---|---|---|
| `f3c41f34` | `--seed 7279 --nodes 7 --seconds 240 --rate 200 --plant` | 19: kills, empty and old disks, power lost by one, some and all, cuts, a split, a wrong clock, forks and withholding, over 32 epochs | 53,922 | 65,338 | 26,747 | 25 of 25, and all 115 plants caught |
| `f3c41f34` | `--seed 12808 --nodes 4 --seconds 45 --rate 100 --trial long-stall` | All paused past the end of a poll and two recoveries | 10,062 | 13,235 | 4,824 | 25 of 25 |
| `f3c41f34` | `--seed 25485 --nodes 7 --seconds 60 --rate 150 --trial from-older`, `FOUNDED_BY` a build of `876a4b42` | Each node killed and replaced in turn; the vote for version 4 with one down; then power lost everywhere | 39,161 | 47,420 | 18,960 | 26 of 26 |
| `69594a3b` | `--seed 31417 --nodes 7 --seconds 100 --rate 200 --only 'pause,cut off,empty disk,kill all,flapping links'` | 11. The first seed had drawn no pause | 24,345 | 30,558 | 11,663 | 25 of 25 |
| `69594a3b` | `--seed 31424 --nodes 4 --seconds 30 --rate 60 --trial rescue,posts,recall` | Two disks of four lost, and one rescue | 3,102 | 3,650 | 2,633 | 33 of 33 |
| `56ac09ee` | `--seed 40211 --nodes 7 --seconds 60 --rate 150` | 6: a removal, power, an old disk, half killed, a fork bomb, flapping links | 13,301 | 15,471 | 6,954 | 25 of 25 |

Promise 21 had failed after a stall of over ten minutes. This check's stall was 45 s, which is the same rule in version 4. The rule's author has run 610 s, at `263db502`, and all 25 checks held.

## Verdicts

"Kept" means that a record above was checked against it. The tests that the list names were not run for this, but for those of the two finds.

| Group | Kept | Broken | Not checked, and why |
|---|---|---|---|
| A. Saved, and one order | 1 to 9 | | 10: the recorder verifies receipts itself, and not by the command |
| B. At most once | 11 to 15, 17 to 19, within one month | | 16, and the command in 15: their trials were not run |
| C. Reads | 20 to 22 | | 23 to 26: the libraries, JSON and the status have trials of their own |
| D, E. Faults, coming back | 27 to 29, 31, 34 to 36, 40, 42 | | 30, 32, 33, 37 to 39, 41, 43, 44: no rollback of a machine, damage, full disk, slow link or audit, and memory was not measured |
| F, L. The past | 45 to 47, 49, the archive in 52, 76 | | 48, 50, 51, 53, 77 to 79: no damage to archives or shards, and no run of hours |
| G. Abuse | 54 to 56, under the recorder's own floods | | 57, 58 |
| H. Scale | | | 59 to 62: they need 300 nodes, or the release's check |
| I. After a rescue | | | 63 to 67: no late disk or library met the one rescue |
| J, N, O. Payments | 68, 70, 84, 89 to 92, as far as the model goes | **83**, after 400 days | The rest, which needs the command, the page, or months |
| K. Version 1, slow nodes | | | 73 to 75: no such trial was run |
| M. Privacy | | **80**: mended for polls, and open for a few members' numbers | The rest: no run tried to read without the right |
| Polls and records | 103 to 106 | | 107 in closed spaces, 108 |
| P, the mirror, shortcuts, sealed references | | | 100 to 102 and 110 to 132: their trials were not run |
| Q to T | 200, 202, 204, 208, 235, 240, 241, and the delay in 251 | | The rest, which the record does not show |
| U. New in version 4 | 263 from version 3, and 267, 269, 272 and 273 as far as minutes show them | | 264 to 266, 268, 270, 271 and 274 to 280 rest on their own tests |

Outcomes before the upgrade are not judged, since the model has version 4's rules. Losses of power are emulated, by dropping unsynced writes.

## The second reading

It covered `lab/PROMISES.md`, the guarantees, `lab/outside`, the mutants, the scenarios, the workloads and CI.

**One check was looser, and is restored.** CI ran no control for a mutant whose test class ran elsewhere in it. But a mutant's run has only some methods, a JVM of its own and often another compiler, so a test that
fails for one of those reasons would have counted as a catch. Each of about 160 tests has its control again.

**Two promises had become narrower, though their words had not.** A promise is stated without its known limits, so a new limit weakens it unseen. Each has a test that was seen to fail at its last assertion. The first is mended for the most part, and the second is an expected failure.

| Promise | What happens | Test | The mend |
|---|---|---|---|
| 80, privacy | A voter outside a private space read their own poll, and its proof showed the whole page: there, another roll's question "Expel Cai?". By the guarantees it also showed others' ballots. Version 3 showed such a voter nothing. | `PrivateDoorTest.aVoterOutsideASpaceSeesNoPollOfAnotherRoll` | Now only those who elect officers can read, and they may read all polls. Any other outsider is refused, as under version 3, and `PollCommandsTest` demands that again. They can still vote, but the command cannot replace their ballot, for want of its mark. An elector still sees a few members' numbers in a large space's inner pages. To give both, a proof must not show its neighbours, which [compartments](v4-compartments.md) have since achieved. |
| 83, a row and a paid request | A link's record is swept after 400 days, because no link can name it any more. A row still can, and pays the same terms again. Version 3 skipped that row. | `NamedDebtsTest.aRowDoesNotRepeatALinkOfOver400DaysAgo` | None yet. One could keep a mark for each link that has a reference, at [up to 72 GB a year](v4-one-book-of-debts.md) for ten million members. Or fold swept marks into a filter, and answer *cannot tell*. |

**The rest is as strict as it was, or stricter.**

| What changed | Finding |
|---|---|
| 18, 93, 112, 230, 251, 254 | Each only adds. |
| 68 | Only its tests changed. But a new link on old terms is now a new request, where version 3 refused it. That is by design, and 267 says so. |
| 252 | It stops a payment of any amount, and no longer only one of the rent's. The landlord's warning at a collection is gone, and had no promise. |
| 103 | A ballot can be replaced, and the close goes by running time, as was decided. |
| 225 | It had become untrue, since the forecasts under version 1 are gone. It now says so. |
| The rule for stalls, under 21 | The checker derives the stalls from certified headers alone, demands that exact sum in every read, and compares each deadline to the millisecond. It keeps deadlines in block time, unlike the ledger. It excuses nothing. It has no rule for version 3's stalls, and CI does not run `long-stall`. |
| The checker's model | It follows the new rules, and still allows only a verdict whose reason holds. Five plants are new, and none is gone. A new proof that an action is closed, by a rescue, is held to "never applied". Only the model sees a link that is paid once by each of its two operations. |
| Mutants | Twelve are new, and seven were ported to the same bug or its successor. None is gone. |
| Scenarios, workloads | Unchanged. |
| CI | Every stage is still there, with the same seeds and limits. Plain `./commons test` now runs only the quick classes, and says so. Short tests and the nodes of the browser tests run without the optimizing compiler. |
| `Payer`, in the tests of real networks | It demanded that payments fill all positions. Each other one must now be a certified ruling of upkeep at the end of its block, and the payee's balance is still exact. It does not check that a stall came before it, which `RunningTimeTest` does. |
| Known issues that became limits | They are those that no code can mend, and each stands in the guarantees. |

The manual's new claims had no numbers. They are now 263 to 280, each with its tests. The architecture lacked the new condition for signing a block, and the known issues still named a leak of the mirror that is mended.
