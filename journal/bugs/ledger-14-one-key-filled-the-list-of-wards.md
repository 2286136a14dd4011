# ledger-14: a stolen key filled a guardian's list of wards, and no other key could empty it

Found by a tester, in the fix of ledger-10, on real nodes. Twins: ledger-13.

**How it showed.** A thief had 32 accounts name a guardian's stolen second key, and voted on each. The guardian's own key could then neither vote for a recovery nor withdraw those votes.

**Cause.** All of an account's keys had one limit, but only the named key can withdraw.

**Fix.** Each key has 32 places. Keys that have left share 32 more, and any key can withdraw their votes. So whenever the list is full, a key that has not used its own places can make room.
Rejected: letting any key withdraw, since the thief could withdraw the guardian's vote; and forgetting keys that have left, since they can be added again.

**Test.** `FormerTrusteesTest.aGuardiansOtherKeyCannotTakeTheirPlaces` failed before. `andWhatKeysThatHaveLeftHaveTakenCanBeWithdrawn` holds the bound on the whole list.
The tester's script holds on four real nodes now.

**Cost.** A format: the list has up to 288 accounts, not 32. That is about 1.2 KB in the record, and more in the heap, still charged to no budget. A guardian's vote reads them all.
