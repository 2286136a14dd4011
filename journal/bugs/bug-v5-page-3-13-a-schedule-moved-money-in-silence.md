# page-3 and page-13: A schedule moved money without saying so, and showed nothing in a stall

**Found by** a model that tried the members' page in Chromium at a phone's size, as new users would.

**How it showed.** A schedule without a first day said "Until it is sent, any payer can cancel it", and was paid at once with no notice (page-3). During a stall its dialog showed nothing, and nothing was left after a reload (page-13).
Sheets of rents and bills also ended without a notice.

**Cause.** One sentence served all schedules. Each step went the way of bulk actions, which the outbox neither stores nor shows.

**Fix.** The dialog says what this approval leads to: paid at once, paid with the last approval, or sent from a day on. A proposal, an approval or a sending that is one action is now an errand like a payment: stored,
shown while it waits, and then shown with its receipt. Each step begins when the one before is done. After a reload the next step is not taken by itself, and waits at the top of the Account tab.
Storing all three at once was not chosen, since the ledger may order them otherwise. A sheet, a large collection and a list of over 256 rows stay bulk actions, and end with a notice. A long list also says that it waits, though not after a reload.

**Left.** In a stall, the dialog of a sheet of rents or bills still shows only a busy button.

**Tests.** `web/browser/schedule-words.test.ts`, and "a sheet of rents ends with a notice" in `rent-words.test.ts`.
