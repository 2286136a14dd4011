# operate-26: a seat could be given another seat's operator's key

Found by a tester, by reading.

**How it showed.** The ledger took such a proposal. A command finds its operator's account by that key, so once enacted, the owner would have voted for the lower of the two ids.

**The cause.** Only the founding compared operators' keys.

**The fix.** The ledger refuses it, as *key in use*.

**The test.** `MembershipTest.aCandidateCannotTakeAnotherSeatsOperatorKey`, which fails without the fix.

**The cost.** A rule changed.
