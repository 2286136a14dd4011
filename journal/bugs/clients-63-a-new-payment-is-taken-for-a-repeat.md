# clients-63: after `send pending/FILE`, an equal payment said "done" and was not made

Found by a tester, as caused by the fix of clients-53, on real nodes. Twins: clients-61, clients-62.

**How it showed.** `send pending/FILE` gave the receipt and left the file. For 30 minutes an equal `pay`, or two side by side, took that action up and exited with 0.

**Cause.** Nothing tells a job's retry from a new payment, and the command guessed.

**Fix and cost.** The rule of [clients-61](clients-61-a-repeat-that-fails-beside-one-that-succeeds.md): a payment exits with 0 only by an action that it has signed itself.

**Test.** `RepeatsTest.aNewPaymentThatSucceedsIsMadeThoughAnEqualOneWasSentByHand` and `InterleavedRepeatsTest`, which both failed before. In the tester's script on four real nodes both later payments now exit with 1 and name `--again`. The script asks that both be made, which they are not.
