# clients-63: after `send pending/FILE`, an equal payment says "done" and is not made

Open. Found by a tester, as caused by the fix of clients-53, on real nodes.

**How it shows.** `send pending/FILE` gives the receipt and leaves the file. For 30 minutes an equal `pay`, or two side by side, take that action up and exit with 0. Only a note on standard error says so. That fix stays, since paying twice was worse.

**Cause.** Nothing tells a job's retry from a new payment.

**Left to try.** Once a receipt has been shown by hand, treat an equal command as in doubt: exit with 1 and name `--again`, as after 30 minutes. Nothing has been tried. clients-61 to clients-63 pull against each other, and are best decided together.

**Test.** `RepeatsTest.aNewPaymentThatSucceedsIsMadeThoughAnEqualOneWasSentByHand`, expected to fail.
