# page-16: A rent was overdue before it began

**Found by** a model that tried the members' page in Chromium at a phone's size, as new users would.

**How it showed.** A tenant accepted a rent that began later in the month, and at once read "overdue". The dialog had not named what could then be collected.

**Cause.** Every month was due on the first. The command's arrears and the mirror's had the same fault.

**Fix.** Both libraries date a month that the ledger has not written down from the rent's first day, if that is later. A mirror reads its claims anew once. The dialog names what can be collected at once, or else the first month's cost.

**Left.** A month that bounces or is partly paid becomes a claim, which the ledger dates from the first.

**Tests.** In `web/browser/rent-words.test.ts`, and `RentCommandsTest.aRentIsNotInArrearsBeforeItBegins`.
