# A register's footers, and columns that only look like its balance

**Footers became members** (the rest of [clients6-1](bug-clients6-1-a-column-called-credits.md)). "Printed 9 January 2027" got an account, and "Average,6" got 6 credits with it.
Any text can be a name, so nothing proves that a row is no member's. Both readers now refuse a row that looks so, and a written balance, if only 0, overrules the look.

| By | A row is refused if |
|---|---|
| Its words | It is called an average or a count. Or it has no balance, and has a colon, a date, a page's number, a footnote's mark or a word such as "printed" |
| Its place | It is a name alone after more empty rows than part any two others, and is the last row, or most rows have more cells |
| Its shape | It is a name alone, and the others, three at least, all fill the same two further columns |

One such column was not enough: under `Name,Balance` it would refuse everybody who has no balance. Nor was a year, since namesakes are told apart by one.
So "Block B" without an empty row above it still gets an empty account under `Name,Balance`. It has the same bytes as a member of that name. Skipping such rows silently would lose members.

**Sound registers were refused** (attack11-4). The record of that find says "two kinds", and not which. So I looked for every sound register that the fixes of clients6-1 and 2 had come to refuse, and found these:

- A balance that is a formula, and comes to 0, in a workbook that a program wrote. [Evaluating it](../decisions/v4-formulas-are-evaluated.md) mends that in the command.
- `Opening balance` beside `Balance date`, `In arrears`, `Share amount`, or a `Closing balance` that is equal.
- `Dr/Cr` beside balances that have their signs already.

The cause of the last two was that a heading alone refused the sheet. Now it only raises the doubt, and a cell must bear it out: one that is not empty, a date, a yes or no, or the amount that is read.
In a register, the amount of a share, a rent or a fee is no rival.

**Tests.** The shared cases from "a footer with a date" to "signs that the balances have too". 876a4b42 failed 14 of them.
