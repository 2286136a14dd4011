# operate-8: imports garbled texts, and took a space's only admin

Found by a review. Its twin is operate-18.

**How it showed.** A spreadsheet's plain CSV was founded with U+FFFD for every letter outside ASCII, and a row of `roles.csv` made a space's admin a member.

**The cause.** The reader decodes leniently, and a later role overwrote the earlier.

**The fix.** A cell that is read and did not decode is refused, with its line. So is a lower role for the admin whom `spaces.csv` names.

**The test.** `FoundingTest.aTextThatIsNotUtf8IsRefused` and `noSpaceIsFoundedWithoutItsAdmin`.

**The first case again.** Every co-op's `coop found` refuses the file, and names the line.

**The cost.** A cell that truly holds U+FFFD is refused too.
