# user-5: A landlord's mirror did not return a lapsed deposit

**Found by** a model that ran a housing co-op's quarter by the guides.

**How it showed.** A deposit was held through 20 February. On 1 March the landlord's mirror, with `--send-as`, listed it and did not return it, though its guide said that it returns held credits that have lapsed.

**Cause.** A mirror returns only what a mirrored account has paid in. That is on purpose: anybody can name an account as the recipient of 64 held rows, and could so spend its quota.

**What was changed** is the guide's sentence, and no behaviour. Returning those of accepted tenants was considered, but a deposit mostly lapses after its tenant has left. Anybody can return it with `schedule send`. The page now [shows it first](bug-v5-page-12-what-waits.md) to the tenant, and to the landlord or its officers, with a button that returns it.

**Run again** on real processes, the case still shows: the mirror does not return the deposit. `LapsedDepositTest` shows it, and is expected to fail. There the tenant's own mirror does return it.
