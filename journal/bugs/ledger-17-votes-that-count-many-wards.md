# ledger-17: one guardian's votes stopped everybody's receipts for over a minute

Found by a tester, in the fix of ledger-13, on real nodes.

**How it showed.** A steward set up 224 wards for one guardian, which then voted to keep only one key, and withdrew, 5,000 times. Each vote took every node 6 ms, and another member's payments waited for up to 106 s.

**Cause.** Such a vote counts the votes of all the guardian's wards again, and did so once for each vote there, not each motion. It paid only for its own bytes, and a block could hold any number.

**Fix.** Each motion is counted once. An action pays 100 bytes for each ward that it goes through, as for a row of a batch, but at most what its allowance holds, since others can lengthen the lists. A block has room for 2,048,
shared among co-ops as erasures are. The number is known only afterwards, so a co-op's last action may exceed its part.

**Test.** `FormerTrusteesTest.aVoteThatGoesThroughManyWardsPaysForThemAndABlockHoldsOnlySoMany`.
Seen to fail before the fix. In the tester's script the other member's longest wait is now 1.4 s, against 1.8 s in its control, on a busy machine.

**Cost.** A rule changes. A guardian with votes open pays a little more for each further one. While a member of the same co-op fills its part of the blocks, such a guardian's votes wait, until that member's allowance is spent: some forty blocks for each account.
