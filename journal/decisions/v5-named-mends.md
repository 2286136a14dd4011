# Version 5: named mends, and no frozen copy

**The problem.** Several bugs of version 4 (commit `76a84ced6`) can only be mended by changing outcomes. Its blocks must still replay, and its networks must
run beside its own release until they have voted.

| Option | Cost | |
|---|---|---|
| Freeze version 4 as a copy, as versions 2 and 3 are | About 22,000 lines, for a dozen conditions. Every crash is then mended twice | Not built |
| Compare version numbers in the rules | The frozen rules of version 3 do, in dozens of places, and no list says what the version changed | Not built |
| One table of named mends | One enum, and one question in each rule | **Chosen** |

`Mend` has a constant for each difference, with the version that brings it. A rule asks `block.mends().has(...)`. It must not ask the roster in the state, since
the block that enacts an upgrade changes that roster and keeps its own rules to its end.

**What holds version 4 still.** Before any rule was touched, its own build recorded 24 random lives of 800 blocks, 8 lives that reach it from version 3, and ten
scripted lives that run into its known bugs. `RecordedLivesTest` demands the same hash for every block. They do not show which actions a round defers, since
their rounds are small.

**Old libraries.** Both go on when they meet a later version, and only keep a word of advice. But an unknown verdict, motion or field is malformed to them,
and one such entry would stop every old mirror and archive at that block. So version 5 adds no encoding at all. Its one new verdict is
[written as an old one](v5-a-rule-that-throws.md), and [the mend of stalls](../bugs/v5-rules-2-an-outage-moved-a-past-recovery.md) keeps no list of them.
An archive or a mirror now logs that advice once.

**The upgrade converts nothing.** Its first block takes no position of its own. A wrong record of a rent cannot be found without opening a tree for each
account, which the upgrade must not do. So each is repaired when a rule next touches it.

**Seeds keep their stories.** The founding version is in the genesis, and so changes every ticket of a run. The simulator's editions up to `LAGGING` stay in
version 4. `NEWEST` founds in 5, and half of its upgrades go from 4 to 5, by dice of their own. A disaster draws its versions up to a given newest one, and the
seeds that tests name give 4.

**On real nodes.** Four nodes that version 4's release had left halted went on under this one, and reached version 5. A model that tested the change took four of version 4's nodes there one by one, under load and with kills:
819 receipts, and two audits of 3,255 blocks without a difference. Two runs of the outside trial `from-older` timed out in their set-up on an overloaded machine, and show nothing.

**A wrong guess.** The manual's trial upgrades to "a later release", which is this one with its number raised. Its commands named version 5, and had to name 6.
