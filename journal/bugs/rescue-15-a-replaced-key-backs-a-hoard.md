# rescue-15: a key that did not hold its seat could back a hoard

Found while writing the test that the check of a peer's key in `AncestorSync` lacked. Twin: [220](../decisions/220-the-replica-knows-each-links-key.md).

**How it showed.** In a test of one node among seven, a link with another key than its seat's listed a hoard of 17 events, and two peers backed it. The node took all 17, as if more had backed it than can be lying. No answer is wrong.

**Cause.** `Held` was heard only from a seat's own key, but a list of `Ancestors` from any. Whoever lists an event counts as backing it, and spends the seat's pledge.

**Fix.** The list is heard only from the seat's key too.

**Tests.** `AvailabilityTest.norIsItsListHeard`, which was seen to fail without the fix, and is the first case. `butAKeyThatIsNotItsSeatsBacksNothing` is for `Held`, and fails without that check.

**Cost.** None.
