# outside-1: A formatted invoice number paid an invoice twice

**Found by** a tester of outside formats, on real nodes. A workbook showed the references `0042`, `INV-0043` and `2027.10`, which were numbers with formats. The run sent `42`, `43` and `2027.1`. A paid invoice was paid again, and two others stayed owed.

**Cause.** Both readers gave a cell's value, "whatever format shows it". That is right for an amount, and wrong for a name.

**Fix.** A cell now has what it shows, what it holds, and perhaps a doubt (`XlsxCell`, `workbook.ts`). Amounts and accounts take the value. References and names take what is shown, and are refused if that is in doubt.

| Option | Why, or why not |
|---|---|
| Apply every format, with POI's `DataFormatter` and numfmt | numfmt adds 85 kB to the page. Worse, the file does not say what its author saw: `0.00` shows `2027,10` in Germany, and the usual date format follows the computer's country. So most formats must be refused with a library too |
| Refuse every format | It would refuse `0042`, which is the common case and has one reading |
| **Apply zeros between fixed texts, and ISO dates. Refuse the rest** | These show the same everywhere, and applying them is padding |

The page's library, read-excel-file, gives no formats, visibility or formulas, so hucre replaces it. Its newest release needs Node 24, and the manual promises 20.19, so it is held at 1.0.0. It counts dates before 1900 from another day than LibreOffice, which
stores the account `1582-08` as one. A new case showed that. The page's deferred reader grew from 172 to about 260 kB.

**A test that was wrong.** `wages-after-a-cover.xlsx` expected the reference `4711` of a cell that shows `4,711 credits`. That cell is now plain, and the old file stays as a case that must be refused.

**Tests.** The shared cases in `web/test/sheets/cases.json` from "invoice numbers with formats" on. They failed in both languages before. The tester's script passes.

**Left.** The command refuses a workbook with an ISO date cell (`t="d"`), and the page one with a chart sheet. Both say so, and advise CSV.
