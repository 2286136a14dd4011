# k-50: On thin links, liars raised their own quota of pulls

**Found by** reading, in version 1 ([242](../decisions/242-rations-for-the-link-that-is-there.md)).

**How it showed.** Ten simulated nodes that are told of 200 Mbit/s. Seven have 20. Three liars have fast links, put 400 KB of junk into every event, and pull all that they can. From second 20 to 30 two blocks were made, and the p99 of a minute was 26 s.

**Cause.** A congested node cuts each peer's quota, but never below three times the payload that it has lately seen, since liars may show some peers nothing. The liars' own payload counted for that.

**Fix** (`ServeQuota`). For that floor, no creator counts for more than the busiest one that is left without the busiest third. The rest of the payload counts only as far as the link's present estimate, which is whole again 5 s after a passing delay.

**Test.** `ThinLinksTest.norIfTheLiarsHaveFastLinksAndFillTheirEvents`, seen to fail without the fix.

**Left.** Such a flood still slows the rounds, as one without junk does. On links that seem congested for good, long events that liars show to only some peers are passed on more slowly than before. That was not measured.
