# A refused schedule kept payable wages from being sent

**Found by** a model that tested the clients. A schedule of 300 named an invoice that had been paid by hand, so the ledger refused it for good. With 400 credits, neither the mirror nor the command sent wages of 200.

**Cause.** `due` kept credits for each earlier schedule, whether or not the ledger would take it.

**Fix.** A short schedule applies wholly or not at all, so it is sent if it can be paid by itself. Outboxes send schedules one after another, so the earlier still comes first, and the ledger decides.
A long one could end half paid, so it still leaves room for those before it, but not for one that the caller has seen refused. The mirror and the command tell `due` of those.

To predict refusals in the client would have copied the rules. The price is one refused action where the credits cover only the first of two short schedules.

**Test.** `ScheduleCommandsTest.aRefusedScheduleKeepsNoCreditsFromLaterOnes`.
