# clients-94: the page showed only "Saved" after collecting a rent that was not paid

Found by a tester.

**How it showed.** Of three monthly payments the first was refused. That notice went after half a second, and those of the other two stayed.

**Cause.** Each new action put away every notice that had a receipt, whatever its verdict.

**Fix.** Only notices of what was done are put away.

**Test.** "a space is run by its admin" in `web/browser/page.test.ts` now requires that its refusal stays.

**Rerun.** The tester's script passes on five real nodes, at d2ea0727.

**Cost.** None.
