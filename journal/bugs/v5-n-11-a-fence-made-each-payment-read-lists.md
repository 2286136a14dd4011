# n-11: A fence made each payment read the payer's lists

**Found by** `PortBenchmark`: [4,200 payments a second had fallen to 551](bug-v4-the-port-became-slow.md), and 4,500 with sealed references to 124.

**Cause.** Planning a payment reads the payer's debts only if the account has a tree, and a till had none. But the ledger keeps a fence in that tree. So each transfer made three proved reads one after another where it had made one, and a sealed
one over twenty, as counted from the code. All those lists were empty. The first guess was the store's rollback journal, which came at about the same time. In a profile after the fix its thread had 2 of 148 samples, though that counts no wait for the disk.

**Fix.** A tree's root fixes its lists. `ShortLists` keeps each list of up to 32 entries with the root that it was proved from, and a plan goes by one reading of the account. So a transfer makes one read again, and a sealed one four. A new debt changes the root, and is seen at once.

| Option | Why not |
|---|---|
| Share equal reads that are in flight | At 2,000 a second over 100 payers, few are |
| Keep a payer's debts for some seconds | A payment could pass an invoice that the program has just accepted |
| Skip the plan at the port for a payer without debts | A second planner, and one debt to anybody would bring the fall back |

A payer with over 32 entries in one list still reads that list for each payment.

**Test.** `PortStoreTest.aFenceCostsAPaymentNoReadsAndANewDebtIsStillSeen` counts the reads of lists, and failed before.

**The rate** rose from 636 payments a second to 5,518, [timed in turn](../decisions/v5-what-the-fixes-cost.md#the-json-port) with the port's redesign, so that is not this change's gain alone. A first run shared its eight cores with over a hundred runnable threads, and gave 35 to 101 a second, with sealed references no slower than the rest. That measures the machine. It also failed the benchmark's check of the
balances by 463, since that takes a batch's 503 for unpaid, and 1,477 items had one.
