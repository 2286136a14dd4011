# ledger-21: the bound on wards held up a first halt, and their price silenced a frozen guardian

Found by a tester, in the fix of ledger-17, on real nodes.

**How it showed.** While others in the co-op flooded, the first halt of a member who had once helped in a recovery took up to 5.4 s. And a frozen guardian with 30 votes open had three more votes, and then one in two days.

**Cause.** Nothing was exempt from the block's room, and the small reserve paid the full price.

**Fix.** What needs no allowance needs no room for wards. The reserve pays nothing for an action's first 32.

**Test.** `FormerTrusteesTest.aVoteThatGoesThroughManyWardsPaysForThemAndABlockHoldsOnlySoMany` and `aFrozenGuardianWithAllTheirPlacesInUseKeepsTheirVotes`.
Seen to fail before the fix. The tester's frozen guardian now has ten votes of ten; the flood was not run again.

**Cost.** A block may go through more wards than its room, by up to two such actions for each key that has not voted.
