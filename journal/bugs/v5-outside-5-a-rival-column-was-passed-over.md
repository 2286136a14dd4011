# Of two columns that could be the rent or the weight, one was read without a word

**Found** at 76a84ced6 by a model that tested outside formats. `rent` 150 beside `monthly rent` 650 offered 150, `new rent` changed nothing, and `weight` went before `hours`.

**Cause.** A column's own name goes before its other headings. `RivalColumns` made up for that only for credits and balances.

**Fix,** in both readers. Any unread heading with a word for the amount, the rent or the weight is a rival, unless it is known to be something else, such as `VAT amount` or `Rent arrears`. A cell that holds another number refuses the sheet.
Listing only the accepted headings would have missed `new rent`, `Rent 2028`, `Total hours` and `Corrected amount`.

**Cost.** Some sheets that were read rightly need a column renamed, as with `Amount` beside `Invoice amount`.

**Tests.** The shared cases from "a weight beside hours" to "rents: headings that only look like a rent". Rent rolls had no shared cases before. They were not sent to real nodes.
