# clients-62: `--again` removes the file that a retrying job needs

Open. Found by a tester, in the fix of clients-53, on real nodes.

**How it shows.** A job's payment loses its answer. A person sends its pending file by hand, and makes a second payment with `--again`. The job then retries, and pays a third time.

**Cause.** `LeftBehind.standIn` removes the action that `--again` names.

**Left to try.** While that action is recent, pass over it and leave it. Nothing has been tried. clients-61 to clients-63 pull against each other, and are best decided together.

**Test.** `RepeatsTest.andThoughASecondPaymentIsMadeBeforeItRetries`, expected to fail.
