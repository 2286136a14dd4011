# page-1, page-2 and page-6: The words about a rent disagreed with its arrears

**Found by** a model that tried the members' page in Chromium at a phone's size, as new users would.

**How it showed.** With 309.67 owed for May and June paid ahead, both sides read "Paid ahead, through Jun" (page-1). A rent that had ended on 10 April was "Not paid for May", and its button
answered that May was paid (page-2). A landlord read "650.00. Paid for Feb" of a February that cost 600.00, and could hide a tenant who had stopped the collection and owed 31.00 (page-6).

**Cause.** The words came from the mandate's `nextMonth` alone. That says only which month the ledger has not yet written down. It passes an unpaid month once a later one is touched, and knows no last day.

**Fix.** `standingsOf` in `page/rents.ts` joins each rent with its months from `Dues`, which the arrears use too. The tenant's line and its button, the landlord's list, its order and the collection all go by that.
A month that is partly paid ahead had the same fault, and is mended with it. `isDue` is gone. The landlord's list now reads the claims as well as the rents at each look.

**Tests.** The first three of `web/browser/rent-words.test.ts`.

**A fault of this fix.** A rent's row showed "Stop it" at once, and its words and its button to pay only when they had been read. That button then took the place under a finger that was aiming at "Stop it", and opened the review of a payment.
`taps.test.ts` failed once for it, on a busy machine. The rows now appear together, when all have been read.
