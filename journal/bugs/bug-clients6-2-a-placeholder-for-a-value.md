# clients6-2: A formula's placeholder was read as its value

**Found by** a tester of the clients, on real nodes. A workbook from XlsxWriter sent the reference `="INV-"&C2` as `0`, so a paid invoice was paid again. Balances that were formulas opened accounts with 0.

**Cause.** A program that cannot calculate stores 0 for each formula. [clients-10](bug-clients-10-three-sheets-misread.md) had left that, since the cell does not tell. We had not looked at the workbook, which has `fullCalcOnLoad`.

**Fix,** in both readers. In such a workbook a formula whose value is 0 has no stored value, and is refused in a column that is read. Other values pass, since the program was given them.

That fix was unsound, and [evaluating the formulas](../decisions/v4-formulas-are-evaluated.md) has replaced it.

**Tests.** The shared cases "a placeholder for a formula's value", which was seen to fail, and "a formula whose value is 0".
