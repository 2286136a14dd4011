# A row paid a link's terms again after 400 days

**Found by** [the first check of the promises](../decisions/v4-first-check-of-the-promises.md). It broke promise 83, and version 3 had skipped that row.

**Cause.** A link's record went once no link could name it. But a row has no date, so it can name the same payee, amount and name for ever.
So can a request in operation 35 or 60, which had the same fault. The record did two jobs, with two lifetimes.

**Fix.** Each job has its record. Sort 39 keeps a link's date for 400 days. A link with a name also puts its terms into sort 6, for ever,
with the date 0, which stops no other link. One without a name needs none, since its mark covers its date. Rows now read one sort where they read
two, and the search for "a link like this" is gone from the rules and both libraries. No format changed.

| Other option | Against it |
|---|---|
| Move the terms to sort 6 only when the date is swept | It saves the first 400 days of the new record, 63 GB at the most, once. But sort 39 needs a flag for a name, a sweep writes pages that were not fetched ahead, and rows go on reading two sorts |
| Never sweep the newest date of each mark | The same flag. And the records that stay crowd the sweep's sample of four |
| Fold swept marks into a filter | It is the guess that version 4 removed |
| Give rows a date | Old programs and sheets send rows without one |

## What it costs

By calculation, at ten million members who each pay 240 links a year. A record is charged 24 bytes, and a weekly "Eggs, 12" takes only one.

| Links on new named terms | Grows each year by | For a member |
|---|---|---|
| A tenth | 5.8 GB | 0.6 kB |
| All, as when a till numbers each order | 58 GB | 5.8 kB |

That is beside the 76 GB at which the dates level off, and [15 GB a year](../decisions/v4-one-book-of-debts.md) for invoices and rows. In the second case a
member's own 12 KiB are full in about a year, and the co-op's spare memory about a year later, unless its budget is raised. New links are then
refused as *over budget*, and transfers go on. No record that stops such a row for ever can be much smaller than a hash of its terms.

## Tests

`NamedDebtsTest.aRowDoesNotRepeatALinkOfOver400DaysAgo` was the expected failure. It now also checks that the date was swept, and operation 35.
`aLinksRecordGoesOnlyOnceNoFormOfItIsTaken` got *too old* or *already paid* for a lapsed link in operation 35, and now demands the second.
The model of debts had excused the repeat, and no longer does.

On 300 fresh seeds from 69000000 the model agreed with version 4, also across each upgrade to it. Seed 69000096 disagreed in a town that went from version 2 to 3,
and never reached these rules. Version 2 had settled the earlier of two open months, and then another rent's later one. Version 3 let that earlier month be granted again.
It looks like [the lost month](../decisions/v4-one-book-of-debts.md#wrong-guesses) that version 4 holds in doubt, and version 3's rules are frozen.
