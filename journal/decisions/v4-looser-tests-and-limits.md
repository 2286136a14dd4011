# The looser tests, the limits that were expected to fail, and what is fuzzed

A model that wrote none of these tests, and none of the code under them, went through [920's list](920-a-verdict-for-every-known-bug.md). **One of the looser tests had hidden a small bug.**

## The looser tests

| Test | Verdict |
|---|---|
| `PooledSignaturesTest` began with a clean batch | **Restored, and it failed.** See [the bug](../bugs/v4-a-forgery-in-the-first-batch.md) |
| `Version1NetworksTest`'s audits had 180 s each | **Restored:** 180 s for the network, the archive and all three |
| The ledger's tests ran in a network named `Demo` | Restored earlier. Only towns of frozen versions keep that name, and `RunningTimeTest` has version 3 under a real one |
| No scenario shared the checking of signatures | Restored earlier: CI's stage `shared` runs them all so |
| The model of debts took *cannot tell* in two more cases | Stricter for version 4, which may never say it. Both cases need a record that version 1 or 2 has lost |
| The simulator waits longer after a smuggled flood | **Stays, since the old test was wrong:** it counted from the end of a fault that was still going on. Seed 10100180 ends at second 230, or 247 in version 2, against the old 157. Requests get no more time, and `PatienceTest` fails a slow repair after a short flood |
| In the disasters, a rescued node starts | Stays. It was expected to give its shards while it was kept down |
| There, operators copy a ledger only where `lock` says | Stays, and **is looser.** A copy by hand over the only ledger that has some blocks loses them, and no command can stop it |
| `KeysBeforeTheVoteTest` lost two cases | They cannot be restored: they were never committed, and the guessing of former keys that they tested [is gone](v4-an-operator-mends-its-own-seat.md) |
| `ComingBackTest` keeps its old times only without the listening | As strict. Both times are tested, and so is that a node does not serve while it listens. The expected failure asked for a node that listens for 15 s and serves at once, and is removed |
| `AbandonedEpochTest` builds no periods for a true block | As strict. A node now answers there with headers and not with a period, and both kinds of period are still built for an abandoned block |

## Limits

These expected failures asked for what no code can give. Each is now an ordinary test of what the guarantees say.

| Limit | Test |
|---|---|
| Rent that is paid under another name stays owed (k-20) | `OwedOrPaidTest` |
| A payer can seal what the payee cannot open (k-30) | `SealedReferencesTest` |
| A key that left under version 1 opens a second account (k-39) | `FormerKeysTest` |
| A host can serve the page's check other files than a browser (k-72) | `HostileNodeTest` |
| A steward can take an invitation that is unused (k-73) | `InvitationsTest` |
| A planted election outlasts a handover (k-74) | `MembersVotesTest` |
| A post that was sealed before a key's removal is open to it (k-80) | `ClosedSpacesTest`, which also demands that the next is not |
| A roll shows which accounts are treasuries (k-92) | `PrivateDoorTest` |

An undeclared rollback and two copies of one node stay expected failures, though no rule can tell either from an honest start: promise 201 makes no exception for them.

Every other expected failure has a line in the known issues, of which three are new. Three known issues have no test: the time of a guess at a row, which only a timed test could show; a heap's growth over years; and the display of a client of version 3, whose fault is in that release.

## Fuzzing

The fuzzer reached a decoder only through a specimen that somebody had written by hand, and version 4's schedules, rents and lists had few or none. The round trips already found every type by reflection, but gave it only valid bytes.
The new target `ANY_WIRE_TYPE` joins the two: 405 types, with 3,046 generated seeds. What a decoder accepts must be written in a form that is read back.

It found one fault at once. `LineGroup.Numbers` accepted a range whose end overflows, and wrote it back cut short. No honest node makes one, since an action's number has 62 bits. It is now refused. A further 1.5 million blind changes found nothing.

The other new parsers had their own searches: the port's JSON in `PortOperationTest`, outlines in `BodyOutlineTest`, and worksheets in `WorkbookLimitsTest`. The mark of a founding copy is one number, and any bytes are a value.
