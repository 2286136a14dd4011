# clients-21: a reference became a formula in spreadsheets that cut at semicolons

Found by a review.

**How it showed.** `thanks;=cmd|…` was written into the CSV file as it was.

**Cause.** Only the first character was looked at.

**Fix.** Both libraries put the apostrophe after a semicolon too, also before spaces and quotes.

**Test.** `OutputTest.noReferenceBecomesAFormulaInSuchASpreadsheet`; `web/test/words.test.ts`. No spreadsheet was run. The review's own test failed before the fix.

**Cost.** Such a reference has one more apostrophe in the file.
