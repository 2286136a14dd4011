# A workbook's formulas are evaluated, and its formats are shown

**The problem** (clients6-2, attack11-2 and 3). Both readers believed the value that a file stores beside a formula. On real nodes, a placeholder of Apache POI's streaming
writer paid a settled invoice again, a template whose input a program had changed paid 14 where its formula gives 18, and a cell that showed -5 paid 5.
The [first fix](../bugs/bug-clients6-2-a-placeholder-for-a-value.md) asked the file whether it had been calculated, and then distrusted zeros. That cannot be made sound: XlsxWriter calls itself
"Microsoft Excel", POI's writer sets no flag, and an old result is no zero. It also refused a balance that truly came to 0.

**The choice.** In a column that is read, the command evaluates each formula with Apache POI, from typed cells only, and refuses it unless the result is the stored one.
So two programs must agree, and where POI differs from a spreadsheet the sheet is refused, never misread. For that reason a formula without a stored value stays refused.
All formulas are checked before any row is judged, since an old result can make a row look empty. An amount must also read the same from what its format shows.

| Question | Options | Why |
|---|---|---|
| What POI evaluates | Its own `XSSFWorkbook`; our cells, behind its `EvaluationWorkbook` | The second. The first took 3.2 s and 444 MB for 20,000 rows, and failed on 300,000. Ours reads 20,000 rows of formulas with a heap of 48 MB in the command |
| Who reads the cells | fastexcel-reader, as before; POI's handler; a stream of our own, with POI for the archive, the styles, the tables and the formats | The last. By its source, fastexcel drops the formula of a cell whose result is a shared text, and moves `'Q1'!A2` as if `Q1` were a cell. POI's handler gives the formula or the value, not both. Both needed a second pass for hidden columns and merges |
| Hostile formulas | A list of safe functions; a thread with a deadline; a process | A process, with 1 GB. Two nested `SUBSTITUTE`s ask for 27 TB, the command ends when its heap is full, and no thread can be stopped inside a function. It starts only if a column that is read has a formula, and costs a second |
| Their time | One deadline; a budget | Each formula earns 4 ms of processor time, and at most 5 s can be saved. One deadline would be too short for 20,000 lookups, or too long for one endless formula |
| The page | HyperFormula; IronCalc; fast-formula-parser; refuse | Refuse, and ask for CSV. The first is under the GPL, the second is WebAssembly and before its version 1, and the third looks unkept. None was tried. A total may be a formula, since the rows confirm it |
| Formats in the page | hucre's, which is there already; numfmt, at 107 kB | numfmt. Of 38 formats, hucre showed at least nine wrongly. It drops the `$` of `[$$-409]`, which is just what must be seen |

`TODAY`, `NOW` and `RAND` are refused even when they agree: a run that is repeated next month would pay under another reference. `OFFSET` and `INDIRECT` depend only on the cells, and pass.

**What went wrong on the way.**

- I first meant to check each formula against its inputs' stored values, which needs no recursion. But LibreOffice stores 15 digits, so a third that is rounded at a half would flip.
- POI's table of shared texts uses the JDK's parser, which since JDK 24 stops after 100,000 escaped characters. A sheet of 150,000 references with `&` was refused. Our stream now reads those too.
- The sum of a long column is off in its 14th digit, and such a total was refused as a fraction of a cent. A formula's result now has 12 meant digits, but never fewer than two below the unit's smallest part.
- Two old samples were no valid archives, and two paid amounts that showed as "3 EUR" in credits and "6.00 hours" in euros.
- The TypeScript reader failed on any workbook with a chart in a tab of its own, and would unpack 2 GB of a part that stated the size 0. The command failed on "Strict Open XML".

**Measured,** on a real machine under a load of 50 to 66, once each. Seconds to read a pay run in a new JVM, 876a4b42 / now:

| | 10 rows | 20,000 | 300,000 |
|---|---|---|---|
| No formulas | 0.45 / 0.88 | 1.1 / 2.2 | 5.8 / 8.5 |
| Two formulas in each row | 0.40 / 1.9 | 1.4 / 4.5 | 6.6 / 17.5 |
| Two lookups in each row, among 20,000 people | | 1.3 / 33 | |

That is the price. `commons --help` took 0.86 to 1.09 s before and 0.81 to 1.02 s after, in five turns, and loads no class of POI. The jars grow by 17 MB, and the release's runtime needs `java.desktop`, for the colours of formats.

Of 69 everyday formulas that LibreOffice 7.4 had calculated, 64 pass. POI lacks `DATEDIF`, `ISOWEEKNUM`, `AGGREGATE` and `N`, and LibreOffice had failed on the fifth. Files from SheetJS, ExcelJS, openpyxl, XlsxWriter, LibreOffice
and Gnumeric give the same rows. No file from Excel itself was at hand. Of 340 other ways to save or type six pay runs and registers, none was misread by either reader. Three were refused though they meant the same: each had its amounts as exponents.
So was one of 105 for the lists of a founding and an enrolment.

Conditional formats, what-if tables and names with relative references were [mended afterwards](v4-trying-votes-keys-and-sheets.md).

**Tests.** The shared cases from "a placeholder of a streaming writer" to "a chart in a tab of its own": 876a4b42 misread or wrongly refused 22 of them. `WorkbookLimitsTest` has the large and the hostile ones.
