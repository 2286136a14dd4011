# clients-62: `--again` removed the file that a retrying job needs

Found by a tester, in the fix of clients-53, on real nodes. Twins: clients-61, clients-63.

**How it showed.** A job's payment lost its answer. A person sent its pending file by hand, and made a second payment with `--again`. The job then retried, and paid a third time.

**Cause.** `--again` removed the action that it named.

**Fix and cost.** The rule of [clients-61](clients-61-a-repeat-that-fails-beside-one-that-succeeds.md): both actions stay, and the job's retry is refused.

**Test.** `RepeatsTest.andThoughASecondPaymentIsMadeBeforeItRetries` and `InterleavedRepeatsTest`, which both failed before. The tester's script on four real nodes now ends with the two payments that were meant.
