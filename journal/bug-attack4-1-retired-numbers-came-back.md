# attack4-1: Retired account numbers came back, and halted the network

**Found by** a tester who attacked the fix of [operate2-1](bug-operate2-1-lost-actions-hit-other-things.md), on real nodes. That fix caused it.

**Cause.** A retired account has no key, and so looked like a lapsed invitation, which a steward can renew. Each one that then moved gave its co-op back memory that was never charged. Below zero that could not be encoded, and every node halted.

**Fix.** A closed account without a balance cannot be offered.

**Test.** `RenumberedTest.noStewardInvitesAnybodyIntoARetiredNumber`, seen to fail.
