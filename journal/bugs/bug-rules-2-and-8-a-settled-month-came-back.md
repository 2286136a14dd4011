# rules-2 and rules-8: A settled month of rent was owed again

**Found by** a tester of the ledger's rules, on real nodes.

- rules-2: a tenant paid 30 of 50, and was recovered. The landlord forgave the other 20, and the month then had 50 left.
- rules-8: twenty tenants whose changes of keys were due paid in one block. Twelve still owed that month, and it was collected again.

**Cause.** A motion takes effect by time alone, and a later action writes it down. A block does that for eight signers, and never for a debtor who has not signed. In the other cases, saving the payment wrote it down. That held the rent and recorded its arrears from the stored mandate, which did not know of the payment.

**Fix,** from version 3. `DebtBook` has the debtor's due motion written down before it reads any claim between a tenant and a landlord. The limit of eight stays for other actions, since it bounds work that no ration counts. A payment to a landlord was already counted with that work.

**The same mistake elsewhere.** A tenant who had become a treasury after a delay could not pay her arrears until something else had written that down. And a bounced collection wrote back the payer's record as it was before, which would now have undone the motion.

**Tests.** In `OwedOrPaidTest`: `aMonthThatIsSettledAfterARecoveryStaysSettled`, `howeverManyChangesOfKeysAreDueInABlock` and `aTenantWhoHasBecomeATreasuryPaysItsArrearsOnce`. They fail under version 2's rules. Both scripts and their controls pass.
