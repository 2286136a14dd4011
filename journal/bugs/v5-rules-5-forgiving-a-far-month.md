# rules-5: Forgiving a far month made every month before it owed

**Found by** a model that tested the ledger's rules, by reading.

**How it showed.** A tenant paid a part of a month a year ahead, cancelled the mandate, and set it up anew from this month. The landlord forgave the rest of the far month. Eleven coming months
were then claims, and outlived the mandate. With a month a century ahead there were 1,200, and each transfer under that name took 1.4 ms in place of 0.035.

**Cause.** Settling a month writes down all earlier ones. Payments are refused out of their turn for that reason, and forgiveness was not.

**The same mistake elsewhere.** Forgiving the rest of next month also wrote down this month of a *held* mandate, which its tenant had not confirmed. A thief could prepare that by paying one credit ahead.

**Fix,** under the mend `FAR_FORGIVENESS`. Both get *not due*. A part can still be forgiven, and all of it once the mandate has ended. When a mandate ends, the claims of coming months
of which nothing is paid end with it, which undoes what version 4 has written. If it was cancelled under version 4 already, the landlord must forgive them.

**A mistake in that fix.** It first dropped them for an accepted rent too, which stays owed without its mandate. A model that read the change saw that.

**Tests.** `MendsTest.aFarMonthIsNotSettledOutOfItsTurn`, and the three after it.
