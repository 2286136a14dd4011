# operate-18: a stray quote in `posts.csv` swallowed the rows after it

Found by a tester. It is a twin of [operate-8](operate-8-garbled-imports.md).

**How it showed.** Four rows were founded as one post, with the later members' names in it.

**The cause.** A text may span lines, and the reader takes the end of the file for the end of a quote.

**The fix.** A file that ends inside a quote is refused, and so is one of texts in which anything follows a closing quote. Two stray quotes that begin one row's text and end another's are good CSV, and cannot be told from a long post.

**The test.** `FoundingTest.aQuoteThatIsNotClosedIsRefused`. It fails with the fix undone.

A tester then found that a last cell `""` passed for the closing quote. Now the quotes at the end must be odd in number: `FoundingTest.anEmptyLastCellClosesNoQuote`, which fails without that.

**The first case again.** `coop found` refuses the file, and names the line.

**The cost.** None.
