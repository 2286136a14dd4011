# clients-4: the page called this month's wages paid, when it was last month's

Found by a review. Twins: clients-5, clients-6.

**How it showed.** The same file was approved and sent under the same name again. The page said in green that it was paid, and nobody was.

**Cause.** `payRun` ended alike whether it had paid all or nothing.

**Fix.** `payRun` and `RunPayer.pay` give false if the run was finished already, and the page says that nothing new was paid. The page and `mandate run` refuse to approve a name that is finished, or bound to other rows.

**Test.** `web/browser/treasury.test.ts`; `RunsTest.aFinishedRunIsNeitherCalledPaidAgainNorApproved`. The review's own test failed before the fix.

**Cost.** One read before an approval.
