# k-76: A delay ran on in a stall

**Found by** reading. A thief's change of keys went through if the network stood still for the rest of its delay, though nobody could object.

**Cause.** A delay ends at a block time, and that leaps over a stall.

**Fix.** From version 3, a block that comes over ten minutes after the last first puts every running delay off by that gap (`Stall`). Invitations, polls and expiries keep their times. Holding block time back instead would let late ballots and expired actions in.

**The first try was withdrawn,** since `commons up --days-ahead` makes the very same blocks as a stall, and no recovery would end there. Only the genesis can tell the two apart. A new flag in it would have missed the trial networks that exist, and older clients could not have decoded it. But `up` has named its networks `Demo` in every version, so the rule skips those. `coop found` now refuses that name, unless it founds an older version.

That try also kept every account in the block's undo log. This one reads past the log.

**Tests.** `ObjectionsTest.anOwnerCanStillObjectAfterAStallAsLongAsTheDelay` was an expected failure, and the two after it hold the bounds. The ledger's other tests let days pass in one leap, so their network is now a demo too. Half of `LongLivesTest`'s lives end under the new rule, with a second ledger replaying them.

**Cost.** The first block after such a stall decodes every account. That was not timed at ten million. A shorter stall still counts, which matters only to a delay of minutes. A mirror sends no new notice for the later time.

## What it caused (attack7-4, core6-3)

Testers showed on real nodes that the block after a stall may have no position. An account then had two proved due times at one position.

**Fix.** Such a block takes a position by a ruling that names nobody. We had thought that this meant a restart to every reader. But the libraries, archives and rescues know a restart by its header, which must also end the epoch, and a block with nothing else in it ends none.
Only the replay and the words for a receipt had to change. Version 2's command verifies that position, and calls it a restart. To put the delays off at the next position instead would not do: a reader takes a motion whose time has come for carried.

**Tests.** `ObjectionsTest.anAccountThatAStallHasChangedIsAtAnotherPosition` and the one after it were seen to fail. On four real nodes that came back an hour later, the new due time was at position 3 before the fix, like the old one, and is now at 4.
`LongLivesTest` now checks that no block without a position changes anything but history's records.

**The same elsewhere,** by reading: the first blocks after version 1 convert its state, and drop the rent of the months in which it stood still, with or without a position. Those are version 2's blocks, and must replay as they were.

**`Demo` stays.** A demo's leap and a stall are the same blocks. A test with a running delay that is taken out of a demo would wait for a delay that never ends, and one without never meets the rule.

Version 4 replaces this by [running time](../decisions/v4-running-time.md).
