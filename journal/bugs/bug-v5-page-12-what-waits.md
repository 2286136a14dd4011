# page-12: The Account tab left out unsent wages, lapsed deposits and changes of rent

**Found by** a model that tried the members' page in Chromium at a phone's size, as new users would.

**How it showed.** Wages for 10 February were unpaid on 15 May, and nothing at the top said so.

**Cause.** "Waiting for you" had only what asks for an approval or is overdue.

**Fix.** It also has approved schedules that are due, lapsed deposits for each of their parties, and a rent that changes or ends within 92 days. That holds for an officer's treasuries too.

**What is open.** The ledger drops a rent's terms once all its months are settled, so its last day is gone. Remembering it in the browser would serve only a device that had seen it, and could not be proved.

**Tests.** "wages that are due" in `web/browser/schedule-words.test.ts`, and two in `rent-words.test.ts`, of which that of the last day is expected to fail.
