# clients3-3: A hidden column of accounts was paid in place of the visible one

**Found by** a tester who attacked the fix of [outside-2](bug-outside-2-a-hidden-worksheet.md), on real nodes.

**Cause.** Two allowances met. Accounts may be hidden behind names, and the heading `Account` wins over `Account No.`.

**Fix.** In both readers, a hidden column of accounts passes only if no other column could be it.

**Test.** The shared case "a hidden column of accounts beside a visible one".
