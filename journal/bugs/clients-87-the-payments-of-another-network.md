# clients-87: a payment of another network passed for done, and `--again` then paid at every repeat

Found by a tester, in the fix of clients-75, on real nodes.

**How it showed.** A folder's `client.conf` was replaced by hand after a rehearsal. An equal payment was called done. No position was high enough to replace that record, so each `--again` paid.

**Cause.** The record's name had no network in it.

**Fix.** It has.

**Test.** `RepeatsTest.butNotInAnotherNetwork`.
Seen to fail before the fix.

**Cost.** None.
