# ledger-5: a mandate from before the officers paid from the treasury

Found by a review.

**How it showed.** A clerk granted himself 900 a month, named three officers, and collected without their votes.

**Cause.** A change of board kept all mandates.

**Fix.** All mandates end when an account becomes a treasury, but not when officers follow officers. The TypeScript library and `lab/outside` work out the same.

**Test.** `AccessTest.aMandateFromBeforeTheOfficersPaysNothing`.

**Cost.** A rule changed. A new treasury must approve its standing payments again.
