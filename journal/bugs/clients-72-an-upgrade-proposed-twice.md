# clients-72: a repeated `roster upgrade` was not equal to the first

Found by a tester, by reading. Twins: clients-61.

**How it showed.** The repeat after a lost answer would make a second proposal, which splits the approvals. That was not run on nodes.

**Cause.** The proposal holds a time, which moves.

**Fix.** Upgrades to the same version are equal.

**Test.** `WalletTest.anUpgradeThatIsProposedAgainIsEqualThoughItsTimeHasMoved`, which is the first case. It failed before the fix.

**Cost.** None.
