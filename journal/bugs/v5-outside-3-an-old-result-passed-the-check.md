# An old result passed the check of formulas, and sound workbooks were called out of date

**Found** at 76a84ced6 by a model that tested outside formats (outside-3 and 7). A wage with `SUMIFS(…,">=2027-01-01")` was paid at its stored 120, where the formula gives 150. Workbooks with dates of 1904, with
"precision as displayed" or with `MONTH` of a range were refused with the advice to calculate them again.

**Cause.** [The check](../decisions/v4-formulas-are-evaluated.md) took agreement between Apache POI and the file for proof. But POI's mistakes give 0 or a part of a sum, just as old results and placeholders do.

**Fix.** POI is believed only in listed forms, and all else is refused by name, with CSV as the way out.

- `TrustedForms` walks a formula's tokens. It knows some 70 functions, and for each argument whether it may be a range. Only `SUMPRODUCT` may be given a computed one.
- `Criteria` judges each criterion when it is used, since it may come from a cell. POI lets no function be replaced, so `CheckedFunctions` renames seven in the formula's text.
- Date functions are refused in a workbook of 1904, and every formula under "precision as displayed".

| Option | Why, or why not |
|---|---|
| Refuse the three forms that were found | The corpus showed more at once |
| Refuse every formula, as the page does | Sound, but most wage sheets have one |
| A list, held to a real program by a test | Chosen |

**What I guessed wrong.** With my first rules, 21 of 349 formulas still differed from LibreOffice 7.4. Five were `IFERROR` round a text such as "5%" or "2027-01-01", with which a spreadsheet computes and POI fails, so the
fallback hid the failure. Twelve were criteria for a column of both numbers and texts. Four were `COUNTIFS` of empty cells at a range's end, where LibreOffice may be the one that errs. All three kinds are now refused.

**Cost.** Workbooks that passed are refused if a column that is read depends on `XLOOKUP` (which that LibreOffice lacks), `OFFSET`, `INDIRECT`, `LOOKUP`, another unlisted function, or a caught `#VALUE!`. A numeric criterion
scans its range twice. That was not timed. The corpus is a sample, and proves no function right for all values. No file came from Excel.

**Tests.** `FormulaCorpusTest`: each of 385 formulas that LibreOffice calculated gives its result or is refused for its form, and each listed function is among those that pass. The shared cases from "an old sum since a date that is a text" to
"a formula with precision as displayed". The find's workbooks were not sent to real nodes again.
