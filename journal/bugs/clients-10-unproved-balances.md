# clients-10: a statement gave balances for a moment that nothing proved

Found by a review.

**How it showed.** `--month 2099-05` gave an opening and a closing balance. TypeScript also took a year-old answer for a later month.

**Cause.** The newest proved balance was dated at the period's start, if that was later.

**Fix.** Both libraries fail if the proved block is from before the period. TypeScript takes an outdated answer only if it is from after the period's end. The READMEs' examples name periods that have begun.

**Test.** `OutputTest.aMonthThatHasNotBegunHasNoProvedBalances`; `web/test/old-statement.test.ts`. The review's own test failed before the fix. Its script on four real nodes now exits with 0.

**Cost.** On a device whose clock is far ahead, the page gives files only of periods that are over. Its newest lines are shown as before.
