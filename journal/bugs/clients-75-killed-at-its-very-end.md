# clients-75: a `pay` that was killed after its receipt looked finished, so a retry paid again

Found while mending clients-61. Twins: clients-2, clients-61.

**How it showed.** A job repeats `pay` until it exits with 0. One was killed after it had shown and saved the receipt and removed its pending file, while the JVM ended: 15 to 20 ms on a busy machine. The repeat made a second payment.

**Cause.** That command left the same folder as one that exited with 0, after which an equal command was a new payment. A process cannot write to a disk and deliver its exit code in one step, so no order of its steps closes the gap.

**Fix.** The folder never forgets. A proved action moves from `pending/` to `closed/`, and one file there, named by the account and a hash of what was asked, holds the last such action with its receipt. An equal command reads that file, says when
and where it was done, and is refused. `--again POSITION` must name that last one, so its own repeat is refused in turn; where the folder knows none it is refused too, since it could name the position that it was about to take.
The marks in `repeated/`, and the rule of who may remove a file, are gone. Forgetting after a time was rejected: it covers only retries within that time.

The same rule covers the twins: `link pay`, `send`, `--sign-only`, `roster issue` and other proposals, posts and spaces. A repeated `enrol CODE` succeeds by the first. Pay runs and rents are bound by the ledger.
The page files each payment in its database before it lets go of it. The confirmation of an equal one says when that was paid, and its button is "Pay once more", which holds only while that is still the last.
The libraries keep nothing and take nothing for a repeat: a program signs, stores and submits.

**Test.** `KilledPaymentTest`, the first case, ends the process in that very moment. `RepeatsTest.whatHasSucceededIsNotDoneAgainUnasked` has the twins, and `aPaymentIsKnownThoughNoNodeHasItsReceiptAnyMore` the lookup.
`InterleavedRepeatsTest` now allows one payment, and one for each position that is named. `crash.test.ts` kills the browser.
All but `InterleavedRepeatsTest` were seen to fail before the fix.

**Cost.** Every second equal payment, post or proposal from a folder needs `--again`, or a payment another reference, with no fault at all. Tests and `lab/pay-run`, which paid equal sums, now give references.
The folder grows by two small files for each such action, beside its receipt, and a command writes one more file to the disk. Only what is still pending is listed. A page's database grows by about 200 bytes for each distinct payment.
A folder, or a browser, still knows only its own payments.
