# A treasury's paid key got 402

**Found by** a model that had not written the port, on four real nodes. A bookkeeper's mirror paid from a treasury, lost its folder, and was asked the same key again.
Nothing was paid twice, but the answer was 402, which a program takes for unpaid. Promise 395 forbids that.

**Cause.** [The search for lost keys](bug-v4-a-lost-key-in-flight.md) reads the signer's statement, and a treasury's payment is only on the treasury's. So the repeat was signed, and the ledger refused it as *already paid*.

**Fix.** For a treasury's payment that verdict gives 409 *paid-before*. `PortTest.aLostStoreDoesNotCallATreasurysPaymentUnpaid` failed before.

**Left then, and [mended since](v5-the-port-guessed-its-lost-keys.md).** The ledger checks the signer's right first, so that no stranger learns what is paid. If the allowance no longer covers the amount, or the treasury is locked, the repeat gets that refusal, and so 402.
A bookkeeper may not read the treasury's statement, and an old copy of a store cannot tell that it is one. To give no 402 for such refusals would take the definite answer from every program.
A line on the bookkeeper's own statement would mend it, but changes what every node computes.
