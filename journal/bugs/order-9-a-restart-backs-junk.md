# order-9: a node that restarted backed junk, and gave the liars their room again

Found by a tester, by reading and in a unit test, in the fix of [order-2](order-2-a-hoard-beyond-a-sponsors-means.md). A twin of [order-8](order-8-a-pledge-after-a-restart.md).

**How it showed.** After a start a node said that it backed every event in its log. With the liars' word, whatever they had put on it then went to all. Its accounts of memory began at nothing, though the events came back.
So restarts in a stall voided the bound on memory, at any size. It was not shown on real processes.

**The cause.** Backing, pledges, confirmations and charges were kept in memory only. A node could not tell what it had said, so it had to assume the most.

**The fix.** They are `Note`s in the event log, trimmed with their events' rounds. A node says that it backs or pledges an event only once the note is on disk.

With it, a pledge now counts the names of an event's parents, at both ends and whatever the floor. Before, a hoard with old parents cost the builder nothing for them, and a taker with a higher floor up to seven times the pledge,
so that the table in [SECURITY.md](../../docs/ORDER.md#withheld-events) was too low even at 31 seats. That was found by reading, while working the table out again.

**Tests.** `AvailabilityTest.aRestartDoesNotMakeANodeBackJunk`, which is the first case, the five after it, and `parentsCountInAPledgeWhateverTheFloor`; `EventLogTest.aNoteIsKeptForAsLongAsItsEventsRound`.
The mutants `backing-forgotten` and `accounts-begun-anew`. `RivalHoardsTest` cuts the power in such a stall.

**Cost.** A new kind of record in the event log, of some 45 bytes, for each event that is sponsored, pledged or taken from the bottom up. A list of pledges waits for a sync. A restart no longer empties a full room.
A pledge at 300 seats is 1.25 MB for 0.33, so that it still holds 48 honest events; the worst case was 2.2 MB.
