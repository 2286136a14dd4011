# order-3: one liar of four made every honest node run out of memory, and again after a restart

Found by a review.

**How it showed.** The liar sent eight events a second, each a megabyte of items of no bytes. One took 1.4 s to check. Receipts stopped, and within three minutes the honest nodes had died.

**The cause.** A budget counted bytes and not items. And it forgave an event when its round was decided, though the event stays until that is certified, so the graph grew for as long as the ledger lagged.

**The fix.** An item counts for 64 bytes at least, the signature that every sound one ends in: in an event's limit, so that this event is now refused unread, and in its cost. And an event stands against its creator until its round is within two of the certified one.

**Tests.** `EventBufferTest.anEventOfMoreItemsThanCouldBeSoundIsRefused`; `UncertifiedRoundsTest`, with the mutant `forgiven-before-certified`; `CostlyItemsTest`, on real processes, which is kept out of CI, runs with `-DexcludedGroups=none -Dhoards=all`, and passes. Its first case's events are now refused unread; its second sends bad signatures, and fails without the fix of the delay below.
The random seeds draw empty items too.

**Reruns.** The script that showed it, on four real processes with 1 GB each and a very busy machine. With empty items every payment got its receipt. With bad signatures, or one good payment repeated, no node died,
and the graph stayed under 600 events.

**The delay.** In those two, receipts still stopped for 30 s or more at a time, and with bad signatures for as long as the liar went on and at least 40 s after. Rounds ordered its events unchecked, and its allowance of some 50 MB
takes a minute of a core, all in front of the ledger.

**Its fix.** A node counts each creator's items that are neither checked, vouched for nor applied. While those are over 4,096, and four times what is usual besides, it does not build on that creator, unless the round is stuck, and checks
only 4,096 of them a second. Shunning a convicted forger would not have done: good signatures on junk convict nobody.
`CostlyItemsDelayTest` had a median wait of 9 s, and has 0.37 s, as with a liar that sends no items. It fails only if the limit of [order-15](order-15-well-signed-junk.md) is taken out too, so `VouchingTest` shows this one alone, with the mutant `costly-creators-built-on`.
A second liar could still build on the first, and the median among seven was then 7 s. So a costly creator's further items need a sponsor, who loses standing by that. `alsoIfASecondLiarBuildsOnTheFirst` failed before, and now has 0.55 s.

**The script again,** before that last step. In all four modes every payment had its receipt, in 2 to 6 s with the command's own start, on a very busy machine. But its liar shuts itself out with its first event that is dropped. One that begins a new chain in each round
stopped all receipts before the fix, with bad signatures; with the fix it delayed none, with those or with one payment repeated. That was at a light load: at the peak, well signed junk still does ([order-15](order-15-well-signed-junk.md)).

**Cost.** A rule of validity between peers, which no honest event breaks. A node's own events carry no payload once 50 to 100 of them are uncertified. The scenarios keep their limits, the overloads among them.
A forger whose events are that heavy is no longer ordered, and so not convicted. An honest node that carries far more than can be checked is passed over until it is, and forwards meanwhile.
