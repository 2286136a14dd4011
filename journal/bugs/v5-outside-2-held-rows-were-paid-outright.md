# Rows that a sheet marks as held, or as another's, were paid outright

**Found** at 76a84ced6 by a model that tested outside formats, on real nodes. `pay` paid a row with `x` under `held`, or a date under `held until`. `schedule add --share` did so too for `escrow` and
`payer`, and refused a proper `held` with the advice to use itself.

**Cause.** `held` and `paid by` had two definitions, and only a plain schedule's knew of doubtful headings. The other readers looked for a yes or an account, and took all else for no.

**Fix,** in both readers. Each column is defined once. `held` is empty, yes or no, and any text under `paid by` names a payer. `UnreadTerms` watches the unread columns whose headings suggest a hold, a
payer or a status, and refuses the first cell that does not clearly say neither. A schedule of shares reads both columns.

| Option | Why, or why not |
|---|---|
| Give every reader the schedule's doubtful headings | A heading alone would refuse a pay run with `From` and `To` dates. And `held until` would still pass beside `held` |
| Any heading that contains "hold" or "held" | It takes in `Account holder`, `Household`, `Shares held` and `Tax withheld` |
| A heading raises the doubt, and a cell bears it out | Chosen. Rival amounts work so too |

**Cost.** A pay run with "cash" under `paid by` is now refused. A heading in another language, or a hold that is told only in a `note`, is still not seen.

**Tests.** The shared cases from "a mark under held" to "headings that only look like terms", and `SheetKindsTest`. They hold the sheets of the find, which were not sent to real nodes again.
