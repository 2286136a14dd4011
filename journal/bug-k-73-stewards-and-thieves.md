# k-73 and k-76: What a steward or a thief can still take

**Found by** reading. Open. The options were reasoned, and none was built.

**A steward can take an unused invitation's account.** Until its member comes, the ledger knows her only by a steward's word. Letting only its maker offer it again would leave the maker, who has the link anyway, and strand the credits when that steward goes. A second steward's consent, also for credit limits, would be a new feature, and many co-ops have one steward. `InvitationsTest.noStewardCanTakeItsCredits` is expected to fail.

**A thief with the owner's key and one of two guardians** casts the same votes as an owner whose other guardian is away. A thief with a trustee's first key is that trustee. No rule can tell them apart.

**A delay runs on while the network is stalled.** Holding block time back for the stall would let late ballots and expired actions in. Otherwise every reader of an account, in the ledger and both libraries, would need a proved list of stalls to tell whose it is. `ObjectionsTest.anOwnerCanStillObjectAfterAStallAsLongAsTheDelay` is expected to fail.
