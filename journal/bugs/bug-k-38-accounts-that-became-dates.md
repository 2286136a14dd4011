# k-38: Excel made dates of the accounts 1 to 12 in our exports

**Found by** reading [575](../decisions/575-one-reader-for-sheets.md), which had left them unmarked because scripts that were tried on `commons up` compare just those. But every network has these accounts, and a statement showed `Jan-95` for its payee.

**Fix.** Both languages write `#1-95`, as they do `#1582-08`. A script had to allow for that mark already. `commons verify` compares a file with what its proof gives, so it adds the mark to the lines of an older file.

**Tests.** `SavedFilesTest.anAccountThatLooksLikeAMonthIsMarkedAndAnOlderFileStillVerifies`, which was seen to fail, and `sheet.test.ts`. Five other tests now expect the mark. Excel itself was not run.
