# A second reading of the tests and checks that version 2 changed

Whoever changes a rule also changes its tests, and can weaken them without noticing. So someone who wrote none of version 2 read every line that was removed from
or altered in a test, a scenario, a mutant, a check or CI from `b1de3a53` to e96b8eec. The ledger's tests of access had another reader.

## The checker from outside

The product's authors had carried its decoders and its model over themselves. Held against [PROTOCOL.md](../../docs/PROTOCOL.md) and [ACCESS.md](../../docs/MEMBERS.md#protect-your-account), every edit agrees with those. But:

| Found | Done |
|---|---|
| **Weaker:** the check of authority took the month that a collection names on trust, so a year's rent could have been taken at once. Only the model would have objected | It demands a month that it is somewhere on earth. A plant shows that |
| **Weaker than the new promise:** rows of runs were told apart by the name's spelling | Names are folded, with a plant |
| That requests, rents paid by hand and enrolments happen once rested on the model alone, and no plant tried it | A row of its own (`check/once.js`), with five plants |
| Of PROTOCOL's rules for a header, the two on its height were left out | `Trust` has them |
| The load never sent a row with a reference, a key that had its account, a month to come or a request from the future | It sends all four. The model lacked the last rule |
| No trial had a rescue give anything up, which is where version 1's wrong answers lay | `late-disks` |
| The trial `rescue` gave the epoch's bare number, which checks less | It gives the mark too |

## The rest

Nearly all edits follow a changed signature or the new version's number. The two tests that left `WalletTest` are in `OutboxFolderTest`, and the sheets' vectors in `web/test/sheets/cases.json`, now with the reason for each refusal.
Each altered mutant plants the same bug. `SharePacerTest` went with its class. Two expected failures, rescue-24 and archive-20, became plain tests. These are less strict than before:

| Test | What it no longer demands | Why |
|---|---|---|
| `ReturnIntoAnOverloadTest.andIfTheyHaveNone` | It is unchanged, but expected to fail: a node that returns into an overload does not draw level | The others no longer slow down for it ([542](542-nobody-waits-for-a-slow-node.md)). It is the known issue load-13 |
| `RescuePlansTest.aNodeWhoseClockWasFastEndorsesNoOtherRestartThatIsDatedEarlier` | That a node which has endorsed by a fast clock can take part in the same restart again. Now the others must do without it, so a liar that stays out holds up a rescue of four until that date | Each restart has a nonce ([521](521-what-a-rescue-names.md)). KNOWN-FAULTS has it, under rescue-13 |
| `NodeAudit`, in `fleet` only | To wait for as long as a node gains. At a deadline P6 is now left unchecked | That gives the exit code 4, and not 0. Each node's progress now counts by itself, which is stricter |
| `SheetsTest` | The exact statement of a month without lines | Its month was before the founding, which is now refused |

## The limit of `payroll`

Its busiest node's uplink passed the limit on the one seed that it had, after new event hashes had reshuffled that seed. The same limits now hold for the median of three.
Six fresh seeds, 611 to 616, show no change in simulation: 26.49 Mbit/s on average (25.6 to 27.3) at `b1de3a53`, and 26.53 (24.6 to 27.6) at c186ede9.
