# A stranger's rent stands among a landlord's arrears

**Open.** `ClaimsTest.aStrangerPutsNothingAmongALandlordsArrears` is expected to fail.

A monthly payment needs no consent of its recipient. On four real nodes one member with no money set up sixteen, of 2^60 each, to a housing co-op. They stood among its arrears, and spoilt the sum.
The landlord can forgive each month, but cannot end the mandate. So one member can burden another with claims.

Each bounce also drew on the landlord's `failures`, of which some 8,000 fit. Enough strangers could shut a landlord out, and so could sixteen repeats of a collection with 500 honest bounces.
That is mended: a collection that fails because of its payer costs only the `business` allowance, as one that succeeds does. The price is that a landlord can put more bounces on a tenant's statement, until the tenant cancels.

The rest needs a decision. None of these was built.

| Option | Against it |
|---|---|
| The landlord accepts each new mandate | That is the only whole mend. But a landlord of 5,000 must then bring a list of tenants, and version 1's programs accept nothing |
| A collection counts as acceptance | "Collect all" accepts the stranger too |
| Mandates that have never paid are listed apart | So is an honest tenant whose first month bounces, and a stranger gets in by paying one cent |
| The recipient can end a mandate | The stranger grants it again. It is still worth having, for a tenant who has left without cancelling |
