# The rules of versions 2 and 3 are one frozen copy

**Problem.** At `876a4b42`, 129 lines in 59 live files tested the version. Version 4 rewrites the rules of payments, rents, polls and stalls, and changes their records. A node must still run versions 2 and 3 bit for bit
until its network has voted, beside nodes of the last release, and must replay and audit their blocks for ever. A third set of branches in the same methods could not have been kept exact.

## Options

| Option | For | Against |
|---|---|---|
| Go on branching | No copy | Each fix of version 4 risks a fork of a version 3 network |
| Copy only `ledger/rules` (7,220 lines), and share the records | The smaller copy, and no recoding | The records decide too: `Access.at`, `Collected`, `Poll`, `Budget`, `UsedNumbers`. Any edit there would silently change old outcomes, and no old record could be deleted |
| **Copy the rules and every record and operation that they reach, and join them by bytes** | Exact by construction. Live types may be renamed, rewritten or deleted | About twice the lines. Old blocks cost more to run, since each record is recoded |
| Bundle the old release | No source copy | It needs published releases, and a pause for the handover |

The copy is the closure of the rules' imports, less the 164 methods and constants that no rule reaches: 17,000 lines in `migrate/v3`. It shares only keys, encodings, rosters and the B+-tree, and `ArchitectureTest` holds that.

## How it is joined

- `Rulebook.of(roster)` is the only place that picks by version. It gives a round's ration, the standing and quotas by which a node admits an action, and the `BlockRules` for one block.
- `migrate` depends on `ledger`, so the frozen rulebook is found as a service. The other ways were a parameter on every way to open a ledger, or a module between `protocol` and `ledger` for the interface and `Records`.
  The ledger's own tests compile the copy a second time, since Maven allows no cycle.
- Table records are recoded once for each wave of 16 positions, and written back at its end, when the statements' lines are chained. Tree pages are bytes already. So the one duty of a live record is to read version 3's bytes and write the same again.
- `Upgrade.run` converts the state before the first block of version 4, which always takes a position. A network can come there from version 2 directly.

## What the design had missed

**An action that a version cannot read convicts the node that carries it.** Version 3 added no form of action, so this had not come up. A new node in a version 3 network reads the new forms, and would have carried them: the old nodes
would have convicted it, and the new ones not, which forks the state. So `Rulebook.reads` asks the frozen decoder. It is asked where an action is submitted, where one is forwarded, and where an event is checked. An audit judges old evidence by it too.
A list of old tags would not have done, since new motions and deeds lie inside old operations.

**Forecasts.** `Electorate` had branches for version 1, only so that a client could forecast votes there. They went with `Version1Access`, and the Java library now refuses such a forecast.

**Cost.** Until its vote, a network pays for the recoding. The applier's processor time for a plain transfer was 3.5, 2.7 and 3.8 µs under the frozen rules, against 1.5, 1.2 and 1.7 µs at `876a4b42`
(twelve accounts in memory, the best of 40 runs of 10,000, three times in turn on a crowded machine). At 40,000 a second that is a tenth of a core. Admission and the check of events decode each action again too, which was not measured.
Under version 4 it was 1.28, 1.40 and 1.38 µs, against 1.40, 1.26 and 1.53 (the best of 300 runs). With only 40 runs version 4 had seemed slower each time, by 7 to 42%.

**On real nodes,** folders of `commons up` from `b1de3a53`, `320b110c` and `876a4b42` each reached version 4 at one start, with their balances, posts and receipts, and an audit from the genesis found no difference. In `lab/outside`'s trial `from-older`,
four nodes went from `876a4b42` to this release one by one under load, voted with one killed, and then all lost power. All 26 checks held, over 11,968 actions.

**Tests.** `RecordedLivesTest` replays lives that the releases of versions 2 and 3 recorded, and passed against the copy at the first run. `VersionSwitchTest` has the seam, and `RenumberedTest` the unreadable action.
