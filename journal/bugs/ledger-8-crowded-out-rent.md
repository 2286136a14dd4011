# ledger-8: rent by mandate had no reserve

Found by a review.

**How it showed.** With the co-op's `business` allowance spent by four members, a tenant's transfer was done and her *collect* took no position.

**Cause.** `Charge` let only a transfer fall back on the reserve.

**Fix.** A *collect* does too.

**Test.** `CrowdedOutRentTest`.

**Cost.** A rule changed.
