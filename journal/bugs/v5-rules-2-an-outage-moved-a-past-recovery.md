# rules-2: An outage moved a recovery that had taken effect

**Found by** a model that tested the ledger's rules, by reading.

**How it showed.** A thief set up a mandate of 400 on the last day of February, and the guardians recovered the account that evening. After an outage of 20 hours, February and March were both
owed, and stayed so after `mandate cancel`.

**Cause.** Delays are stored in running time, and every stall is added when they are read. A motion that has taken effect is written down only by a later action, so until then its
moment kept moving. That moment decides which months a stopped rent owes. The landlord's tree has a copy of it, by which clients list the months.

| Option | |
|---|---|
| Keep a list of stalls, and add only those before a deadline | It grows for ever, and old libraries would not read it, so their lists would stay wrong |
| At a stall, write down every due motion | Each may change some thirty trees. Whoever has many accounts could make the first block after an outage too large for any heap |
| At a stall, only put their stored times back | The ledger is right, but the landlord's copy still moves |
| Write down the first 256, and put the others' times back | **Chosen** |

**Fix,** under the mend `PAST_MOTION_PUT_OFF`: `PastMotions`, in the block after a stall, and only for motions that stop a rent. It costs that block one pass over the accounts on all cores, which
decodes only those that are not plain. That was not timed at full size.

**Limits.** Beyond 256 such accounts, a landlord's *list* can show months too many until the tenant acts or the next stall comes. The ledger does not take them for owed.
Stalls under version 4 stay counted, since the state does not say when they were. The landlord can forgive those months.

**Tests.** `MendsTest.anOutageMakesNoDebtOfAMandateThatWasHeldBeforeIt`, and `norIfMoreAccountsWaitThanOneBlockWritesDown` with 260 accounts. `RentLife` now draws outages after recoveries.
