# k-76: A delay ran on in a stall

**Found by** reading. A thief's change of keys went through if the network stood still for the rest of its delay, though nobody could object.

**Cause.** A delay ends at a block time, and that leaps over a stall.

**Fix.** From version 3, a block that comes over ten minutes after the last first puts every running delay off by that gap (`Stall`). Invitations, polls and expiries keep their times. Holding block time back instead would let late ballots and expired actions in.

**The first try was withdrawn,** since `commons up --days-ahead` makes the very same blocks as a stall, and no recovery would end there. Only the genesis can tell the two apart. A new flag in it would have missed the trial networks that exist, and older clients could not have decoded it. But `up` has named its networks `Demo` in every version, so the rule skips those. `coop found` now refuses that name, unless it founds an older version.

That try also kept every account in the block's undo log. This one reads past the log.

**Tests.** `ObjectionsTest.anOwnerCanStillObjectAfterAStallAsLongAsTheDelay` was an expected failure, and the two after it hold the bounds. The ledger's other tests let days pass in one leap, so their network is now a demo too. Half of `LongLivesTest`'s lives end under the new rule, with a second ledger replaying them.

**Cost.** The first block after such a stall decodes every account. That was not timed at ten million. A shorter stall still counts, which matters only to a delay of minutes. A mirror sends no new notice for the later time.

## What it caused (attack7-4, open)

A tester of this fix showed on real nodes that the block after a stall may have no position. An account then has two proved due times at one position, and only the blocks' heights and times tell which is newer.

A ruling would give the stall a position, but an empty one means a restart. Another form needs a change in every reader of blocks, which was not built. The fix stays, since a stolen account is worse. `ObjectionsTest.anAccountThatAStallHasChangedIsAtAnotherPosition` is expected to fail.
