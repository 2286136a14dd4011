# Weights as people write them were refused

**Found by** [a model that tried the books](../decisions/v4-trying-as-a-user.md). `--share` and the page refused `€250.00`, `25%`, `7:30` and a column `Area (m²)`. Nothing was misread.

**Cause.** A weight was read as an amount in a unit called "weight", so any other label was another unit.

**Fix.** A weight may have any short label, and a heading a usual one. Only the ratios count, so the label can be dropped, provided that all weights have the same. A sheet is refused, with both lines, if
they differ: `0.75` beside `25%`, or `15000` beside `5k`, could be on either scale. A bare number may stand beside a currency's sign. Times are counted in minutes, so that 2:20 is exact.
A workbook's percentage counts as it is shown, and is refused if that is rounded. Its cells of time are still refused, by their address.

**Tests.** The cases with `share` in `web/test/sheets/cases.json`, which both libraries read. Those that give rows have forms that were refused before. Of 221 variants of three such CSV files and two
workbooks, as people and spreadsheets save them, none was misread, and both libraries gave the same for each. Those that were refused had a damaged cell or total, an exponent, or no rows, and the message said so.
