# The JSON list of tenants showed ceilings, and mandates that had ended

`/tenants` was the landlord's list of mandates as last written. So a rent of 50 with a ceiling of 60 showed as 60, and a mandate stayed listed after a
delayed motion had ended it, since that takes no action. The libraries read two more lists, of rents and of stops, and merge them.

| Option | Against it |
|---|---|
| Write the amount and the stop into the list's entries | Version 3's libraries read those entries |
| Three reads behind one URL | They may be of different blocks, and the answer has one `proof` |
| One query that looks up each mandate's rent and stop (chosen) | The `proof` of `/tenants` answers another query than it did |

All three lists are in one tree and in the same order, so query 15 adds only their pages to the proof. The JSON has `amount` and `ceiling`, and applies the stops
that are due at the answer's block. `HttpTest.aMandateThatADelayedMotionHasEndedLeavesTheListOfTenants` was the expected failure.
