# rules-6 and k-22: A run called a row paid that was still owed

**Found by** a tester of the ledger's rules, on real nodes. Officers paid one month of rent. Next month's run had the same row, which was skipped as *already paid*, and the command exited with 0. k-22 was known: a row that was more than its unpaid invoice got that verdict too.

**Cause.** A batch looked at the marks of paid requests before it looked at what was owed. A mark holds a recipient, an amount and a name, but no month. And a batch's outcome had room for only one reason to skip a row.

**Fix,** from version 3.

- What is owed comes first. A mark stops only a row that names nothing owed.
- Each skipped row has its own verdict. The command exits with 1 if any is not *already paid*.
- A new request with the terms of last month's gets *cannot tell*, where it got *already paid*.
- A reviewer saw that officers who name what is left could leave a mark dated far ahead. Once forgotten, it would have made all their requests too old. It now has the block's time.

**Cost.** `Outcome` has one more form, which programs that decode blocks must learn.

**Tests.** `OwedOrPaidTest`, from `aRowPaysAMonthThatIsDueThoughOfficersHavePaidAnEqualOne` to `anApprovalThatIsDatedAheadLeavesAMarkOfToday`. They fail under version 2's rules. The tester's script and its control pass.
