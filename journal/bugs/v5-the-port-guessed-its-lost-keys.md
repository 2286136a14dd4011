# The port guessed which keys it had lost

One cause, and [one redesign](../decisions/v5-a-key-is-signed-only-if-it-is-new.md). [A torn copy](v5-outside-1-a-torn-copy-of-the-store.md) and [a 402 that was lost](v5-n-3-a-refused-key-counted-as-new.md) have entries of their own.
The first four were found by a model that tested the clients on real nodes, the fifth by one that reviewed the design, and the rest were listed as limits.

| Bug | How it showed | Cause | Test |
|---|---|---|---|
| clients-5 | After a lost store, a paid part of a treasury's invoice got 402 | The repeat was signed, and only one of the ledger's refusals was taken for "paid before" | `PortTest.aLostStoreDoesNotCallATreasurysPaymentUnpaid`, `PortLivesTest` |
| clients-7 | In a stall, an earlier mirror gave 402 for a key that its successor had paid | *Unsent* was filed with no look at the fence | `PortStoreTest.theEarlierMirrorCallsNoKeyUnpaid…` |
| clients-9 | An older store paid a key again while block time stood still | The search ended at the time of the store's newest receipt | `PortStoreTest.anOlderStoreIsFoundOut…`: no time is compared any more |
| clients-11 | After a rescue, one payee and amount got 503 for 35 days | A kept position held a stranger's action | `PortLivesTest`, whose rescue gives up payments by hand |
| review-2 | A lost store and a new signing key paid twice | Marks were keyed by the signing key | `PortStoreTest.aNewSigningKeyDoesNotPayAgain…` |
| n-1 | A key from over a million lines or 35 days ago paid again | The search stopped without a word | There is no search. `PortTest.anOldOrLostStorePaysNoKeyAgain` |
| n-2 | A treasury's paid key got 402 once the allowance was spent | The signer's statement does not show whom a treasury paid. Its used numbers show that it did | `PortTest.norOneThatHasUsedUpTheAllowance`, which was expected to fail |
| n-7 | One new key in 512 was called *paid-before* | The mark had nine bits | `PortTest.anOldOrLostStorePaysNoKeyAgain`, which also asks by `GET`: that gave 404 for a paid key |

**Tests that changed.** Those of `PortTest` that expected *paid-before* after a loss now expect *cannot-tell*, with the same status and balances. A key that was lost on its way used to be paid once by its repeat. It is now not
paid at all, since the store lacks another key too. `PortStoreTest.anActionThatAnOlderStoreLacks…` keeps the case in which the repeat pays and the first action is fenced. The trial `lost-tills` now repeats keys that got 402 too.
