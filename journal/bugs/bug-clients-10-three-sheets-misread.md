# clients-10: A time, a formula and a title were misread in silence

**Found by** a tester of the clients, on real nodes.

| It showed as | Cause | Fix, in both readers |
|---|---|---|
| `6:00` paid 0.25 hours | Only dates were told from numbers | A time, a duration or a percentage is refused as an amount |
| A balance that was a formula with no stored value opened the account with 0. A row of such formulas was dropped | It was read as an empty cell | It is content, and is refused in a column that is read |
| The title `Name:,Riverside Housing` was taken for the header, and all balances were dropped | The first line with the one required heading won | The line that names the most columns wins. A later line that names them otherwise is refused |

Three leads were mended with them. `Name,Surname` dropped every surname. Names that were sorted above their heading were taken for titles, and are now told by their order. A member called Sum was taken for a total.

**Wrong guesses.** "Refuse any later line that is a header too" would refuse a register whose column of roles says `Member`, which is one of the headings. And fastexcel gives the same for a formula without a value as for one whose value is the empty text,
which people drag down whole columns. `XlsxLayout` tells them apart by the cell's type.

**Tests.** The shared cases from "hours as a time" to "formulas with stored values", and from "a title that begins with Name" on. A browser test reads such a workbook. The tester's script passes.

Some programs store 0 as the value of every formula, which was [clients6-2](bug-clients6-2-a-placeholder-for-a-value.md).
