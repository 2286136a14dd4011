# k-73 and k-76: What a steward or a thief can take

**Found by** reading.

## Mended

**Any steward of the co-op could take an unused invitation's account,** by offering it again to a key of their own. From version 3 the lapse notes who made the invitation, and only that steward can renew it, also after it has lapsed. Once the operator dismisses that steward, the others can, so no credits are stranded. The card does not show who it was.

Noting the steward's key needed no new form, but a rotation would have locked everybody out. The cost is a motion of a new kind in records, which no action may carry, and that a colleague can no longer withdraw a stray link. The operator can freeze its account.
The test is `InvitationsTest.noOtherStewardCanOfferItWhileItsMakerIsInOffice`.

## No fix is possible

Each pair of histories below has the same state and actions, so no rule can allow one and refuse the other.

| The theft | The honest history |
|---|---|
| The steward who made a link opens it. `InvitationsTest` shows it | The member opens it. The ledger knows nothing else of her |
| An invitation of version 1 is opened years later | A member who was enrolled by code rotates her key. Version 1 wrote the same record for both |
| A key that left its account under version 1 opens a second, empty one (k-39). `FormerKeysTest` shows it | A new key opens its first. Version 1 left the same state, and no rule can read its blocks, which a node may lack |
| A steward lends the whole ceiling to an accomplice | The co-op's only steward lends it to its shop |
| A thief votes with the owner's key and one of two guardians | The owner votes with one guardian, while a thief has her other key and the second guardian is away |
| A thief votes with a trustee's first key | That trustee votes |

[k-76](bug-k-76-a-delay-ran-on-in-a-stall.md) has the delay that ran on in a stall.
