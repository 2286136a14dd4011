# operate2-3: a treasury's half-paid run could not cross the move from version 1

Found by a tester of the operators' tools, on real nodes. That script was lost, so the first two cases below come from reading. Another tester showed the third, as operate3-4.

**How it showed.** Version 1 ignored a sheet's `reference` column, so the same sheet makes another run after the move.

- Officers who had to approve the rest again were refused, and told to use a new name. That would have paid the first rows twice.
- The page and `payRun` said that the run differs.
- An officer's vote from before the move did not add up with one from after it.

**Cause.** Only Java's `RunPayer` knew that a run may lack its references, and only if it was begun or fully approved.

**Fix.** `PaymentRun.asKnown` and `runAsKnown` give a run the form in which the ledger has it begun, approved or voted for. Paying and approving both use that, in the command and the page. `mandate run` says so.

**Tests.** `RunsTest.officersApproveTheRestOfARunThatWasBegunWithoutItsReferences`, `RunsTest.votesOnOneSheetAddUpThoughOnlyOneSawItsReferences`, and `web/browser/pay-run.test.ts`.
