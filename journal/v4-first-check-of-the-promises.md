# The first check of version 4's promises

Somebody who wrote none of version 4 read what had changed in the promises and their checks since `876a4b42`, and then ran `lab/outside` against **`5465f5ba`**.
Later commits are not covered, so the check must be repeated after the last fix.

## The second reading

It covered `lab/PROMISES.md`, the guarantees, `lab/outside`, the mutants, the scenarios, the workloads and CI.

**One check was looser, and is restored.** CI ran no control for a mutant whose test class ran elsewhere in it. But a mutant's run has only some methods, a JVM of its own and often another compiler, so a test that
fails for one of those reasons would have counted as a catch. Each of about 160 tests has its control again.

**Two promises had become narrower, though their words had not.** A promise is stated without its known limits, so a new limit weakens it unseen. Each has a test that was seen to fail at its last assertion. The first is mended for the most part, and the second is an expected failure.

| Promise | What happens | Test | The mend |
|---|---|---|---|
| 80, privacy | A voter outside a private space read their own poll, and its proof showed the whole page: there, another roll's question "Expel Cai?". By the guarantees it also showed others' ballots. Version 3 showed such a voter nothing. | `PrivateDoorTest.aVoterOutsideASpaceSeesNoPollOfAnotherRoll` | Now only those who elect officers can read, and they may read all polls. Any other outsider is refused, as under version 3, and `PollCommandsTest` demands that again. They can still vote, but the command cannot replace their ballot, for want of its mark. An elector still sees a few members' numbers in a large space's inner pages. To give both, a proof must not show its neighbours. |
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
