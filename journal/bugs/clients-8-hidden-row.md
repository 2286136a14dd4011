# clients-8: the page paid a row that no spreadsheet shows

Found by a review.

**How it showed.** A quoted name held a second row and a line break. With two columns called credits the page paid the first.

**Cause.** The page cut at every separator and line break, and ignored quotes.

**Fix.** `rowsOfSheet` reads a file by the command's rules: one separator, quotes, no cell over several lines, no column twice. Counting the quotes in a line would not have been enough, since a stray one evens them out. The page shows the count and the total before anything is signed.

**Test.** The `sheets` in `docs/vectors.json`, run by `vectors.test.ts` and `SheetVectorsTest`; `web/browser/treasury.test.ts`. The review's own test failed before the fix.

**Cost.** A file that mixes separators is refused on the page too.
