# page-4 and page-10: A swap was "Approved" too early, and "stays owed" when it bounced

**Found by** a model that tried the members' page in Chromium at a phone's size, as new users would.

**How it showed.** A swap was "Approved", with "Send it", before the other side had approved (page-10). One that a side could not afford said "it stays owed", and put account 0-98 under "Who pays you" (page-4).

**Cause.** The page showed its own side's approval as the schedule's. It had one sentence for the verdict *payer short*, written for rents. It took any own line with that verdict for a collection, though this one has no counterparty.
A swap that went through, and a release from escrow to oneself, made their payers tenants in the same way.

**Fix.** No payer can read another's approval or balance. So the page names whose approval is also needed, and who is short by elimination. `page/refusals.ts` words a verdict by its action.
A line makes somebody a tenant only if they have a rent, or its action is a collection. Reading the action of every line was dropped, since a landlord's new device would fetch hundreds of receipts.

**Tests.** The two on swaps in `web/browser/schedule-words.test.ts`. `schedules.test.ts` had demanded the false "Approved.", and now demands the true sentence.
