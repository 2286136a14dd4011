# load-15: a steward, or many members, can spend their own co-op's budget

Mended for the state, where each account now has [a share of its own](../decisions/652-a-share-for-each-account.md). Mended for posts from version 3. Open for pay runs. It is what [load-14](load-14-a-few-members-spend-the-coops-budget.md) leaves.

**How it shows.** A steward enrols accounts until its co-op's memory is full. Its members are then told `over-quota` for a new space, a role, a guardian or a pay run. Its recruits, or some dozens of members, can likewise spend what is kept of the
allowances, and stop the co-op's posts. By the same rules a few members can still stop its pay runs, since a treasury is no modest account.
Keys, votes and a few payments a day go on, from each account's reserve. No other co-op is touched, and no answer is wrong.

**Cause.** The nodes' heap and disks bound the sum of the budgets, and the ledger cannot tell a recruit from a member.

**Tried.** Enrolments were stopped at seven eighths of the memory, so that the last eighth was left to members. `norCanASteward` then passed, but 36 of the steward's recruits spent that eighth on spaces, each as a modest account.
That costs the steward some 150 more actions, and every honest co-op an eighth of its room for accounts. It was not kept.

**Not built.** Keeping the last part for old accounts only would take it from honest newcomers, and a steward can enrol early. A limit on the pace of enrolment only gives the operator time, and stops a co-op that brings in its members from a sheet.
A share for each account that nobody else could take would have to be paid for at enrolment. At the 490 bytes of two guardians and a rent, the accounts' memory would more than double.

**The way out.** The operator dismisses the steward and freezes the accounts. Allowances then refill, but memory takes a vote.

**Test.** `CrowdedOutMembersTest.norCanASteward` and the next now pass.

## Posts (promises-3, k-78)

**Found by** a tester of the promises, on real nodes: after forty recruits had posted, a member's first post was refused for eight hours.

**Fix.** A modest account's posts and other personal actions fall back on the first quarter of its own reserve, which no recruit can touch.
The longest post is twice the whole reserve, and would have blocked a change of keys for five days. So it draws at most 1 KiB, and a longer one needs and takes its co-op's room on the disks.

A first try gave this to every account, and failed two cases of `QuotasTest`: the spender itself went on posting, and so did a co-op whose budget was voted to nothing.

**Cost.** By calculation each hostile account can post 1 KiB an hour beyond its co-op's allowance, after a burst of three posts. The disks' bound is unchanged, so while recruits hold a co-op's room there, only posts of up to 1 KiB pass.

**Tests.** `norCanItsRecruitsSpendTheAllowanceForPosts` was an expected failure, and passes. The two after it hold the bounds.

## Pay runs stay open

Four accounts that spend the allowance for business send what four honest treasuries would, and a fifth cannot have more than the budget has left. Only a share that is reserved beforehand would help. Any account may become a treasury, so a share for a run of 5,000 rows would be 500 KB for each, or thirty times what an account costs now. A budget for a named treasury would be a new feature. `aFewCannotStopALargePayRun` is expected to fail.

So are three more cases of that class: a few members take all the memory beyond the others' own shares, a space that all have left keeps its memory, and recruits stop long posts. No fix was built for these.
