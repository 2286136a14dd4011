# 575. One reader for sheets

**The problem.** Tried with files as programs export them, version 1 refused `30.00`, title rows, totals, `Yes`, a two-line address and two members of one name.
It read no workbook. Worse, it dropped a `reference` column and published the file's name in its place, and Gnumeric turned 956 of the first 10,000 accounts into dates.

**The choice.** `SheetReader` and `web/src/sheet/` follow [one set of rules](../../docs/MEMBERS.md#spreadsheets), and run the cases in `web/test/sheets/`. Libraries cut the file into cells:
FastCSV and fastexcel-reader, Papa Parse and read-excel-file. Our code only says what rows and cells mean.

| Question | Options | Why |
|---|---|---|
| The page's size | Minified: Papa Parse 20 kB, csv-parse 52 kB; read-excel-file 50 kB; fflate and saxen with a workbook parser of our own, 13 kB | The first and the third. A parser of our own would have to know styles, dates and shared strings |
| Accounts that become dates | A letter in every name; `1582_08`; `="1582-08"`; a `#` in CSV files only | The last. A letter collides with the names of keys, and any new printed form breaks every script and every card that members hold. A formula is lost at the first save |
| Reading a date back | Always; never; only if one account gives it | The last. `Feb-92` is `2-92` or some `xx92-02`, and choosing by the check digits would spend the check |
| Accounts 1 to 12, which Excel rewrites too | Mark them, or not | Not: every script that was tried on `commons up` compares just those. Their dates are refused with the cause |
| `12,000` | Go by the separator, or by the other rows; refuse | Refuse. A comma-separated file from a German sheet has decimal commas, and a wrong guess is a thousandfold |
| Windows-1252 | A fallback; a detector; refuse where the text is used | Refuse. The file does not name its code page, a few letters are too little for a detector, and a reference is public for ever. `.xlsx` now avoids the question |
| A reference for each row | A run for each reference; a transfer for each row; a field in the row | The field. A treasury pays only by runs, and each run costs memory for good. No amount is 0, so a 0 marks the longer form, and every old row keeps its bytes. 44 bytes is what lets 256 of the longest rows fit in an action |

**What went wrong on the way.** Once rows may lack their last cells, `1-95,1,200` under `account,credits,note` pays 1. A file with ragged rows is therefore refused if a
number could have been cut at a comma. read-excel-file reads a failed formula as an empty cell, which would have dropped a reference, and unpacks large parts in a worker
that the page's policy forbids. So the workbook is unpacked first, which also bounds its size.

**Measured,** on a real machine that was shared and overloaded, three runs each:

| | 10 rows | 300,000 rows |
|---|---|---|
| Java reads CSV, in a new JVM | 0.17 to 0.26 s | 1.4 to 1.6 s |
| Java reads `.xlsx` | 0.43 to 0.58 s | 2.5 to 3.1 s |
| TypeScript reads CSV, in Node | 0.01 s | 2.6 to 3.2 s |
| TypeScript reads `.xlsx` | 0.02 s | 9.0 to 10.0 s |
| `commons pay`, four nodes | 3.6 to 3.8 s | 10.0 to 10.2 s; with references 9.9 to 11.5 s |
| The same in version 1, a minute later | 3.8 to 4.1 s | 9.2 to 12.4 s |

The page grew from 114 to 144 kB compressed. Of 60 other ways to save or type a pay sheet, 46 give the clean file's rows in both readers, and the rest are refused with their line.
Those have a wrong or missing amount, a stray row, no rows, an exponent, or `12,000`. None was misread.
