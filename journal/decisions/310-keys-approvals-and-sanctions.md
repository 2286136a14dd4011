# 310. New keys, approvals, sanctions, and one state for each position

**The problem.** Five things could be shown on the ledger alone, at b8db2d5:

| Execution | Then | Now, in |
|---|---|---|
| Enrol, or rotate to, a key with one bit changed | done: the credits are stranded | `RulesTest.aNewKeyThatNobodyIsShownToHoldIsNeverSeated` |
| Six operators sign "approve 0" for a small issue; the seventh proposes a large one first | enacted | `MembershipTest.anApprovalThatWasSignedInAdvance...` |
| Convict a node, wait 2 s | two state roots at position 0 | every `MembershipTest`, afterwards |
| Remove a co-op; its steward enrols | done | `MembershipTest.aStewardEnrolsNobody...` |
| Stop a steward or an account | no such operation | `MembershipTest.aFrozenAccount...` |

Nothing here was a question of speed, so no rival was built.

**Possession is checked with the action's signature, not by the rules.** A verdict would be friendlier, but it puts a signature
check on the ledger's one thread, where a steward could buy 50 µs for each action, and a replay would have to repeat it. As part of
`Action.verifies` it is done in parallel and shared among the nodes. The clients check codes first, so people get a clear error anyway.
A proof for a rotation names the account; otherwise pasting a friend's enrolment code would hand the account over. A proof for an
enrolment names nothing, since a key is made before its owner knows a network. So any steward who has seen a code can open another,
empty account for it, as before.

**An approval repeats the whole change,** and not its hash. That is up to 500 bytes instead of 32, a few hundred times a month. In return a
receipt, or an action that is signed offline, says in words what was approved.

**A ruling takes a position.** The alternative was to leave convictions and the roster out of the state until the next action, which
makes a suspension wait for traffic. Evidence is now heard after a block's actions, so one position at its end covers both changes, and the
hashes within a block are still determined by its actions alone.

**Only operators freeze,** not stewards, or one steward could stop a co-op. A frozen account's actions take no position, so they
cost no history. All the operators can freeze or unfreeze by vote, or an expelled co-op's accounts would be beyond anyone's reach.
"Expelled" means *had a seat and has none*: a small trial network has many more co-ops than nodes, and those may enrol.
