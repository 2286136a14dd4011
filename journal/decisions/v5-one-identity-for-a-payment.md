# One identity for a payment

**The problem.** The ledger applies an action once, but a program that is run again signs a new one. Five bugs showed that the outboxes had three ideas of "the same payment":
the folder went by the exact spelling, the ledger by the folded name, and the search of the statement by the last 1,000 lines. A treasury's payments and parts of held credits had
no memory at all, and a treasury's payment carried the time at which it was asked for. Each earlier bug had got a guard of its own.

**The choice.** `PaymentId` (`paymentIdOf` in TypeScript) is the payer, the payee, the amount and the mark of the folded name. It leaves out all that a repeat reads anew: the date,
the month, and what is paid or held so far. Asked, planned, signed and sealed forms all give the same one, so it names the folder's files and matches pending actions.
`mayRepeat` then tells two payments with one identity apart, by the month that each pays. `web/test/repeat-cases.json` holds both libraries to both.

**No client adds to a sum that it has just read,** unless the statement shows that the sum holds no equal part. The search has no limit in lines or days. It ends where a twin cannot lie:

| The payment | Searched |
|---|---|
| Less than its amount is paid so far | Not at all. That is the usual case |
| A part, on top of at least as much | Back to a payment of that debt which says that less than the amount was paid before it |
| A rent by its name | Also back to the first day of the oldest month that is owed, since a repeat would move on to that month |
| The payer has stated the month and what is paid | Not at all: the ledger refuses the repeat |

If no node gives those lines, nothing is signed, and the payer can state the part. Version 4 paid then.

| Other option | Against it |
|---|---|
| Sign with `paid = 0` unless the payer states the part | A second part of another amount would be refused, which today's guides show as working |
| Plan first, and look under the asked and the planned spelling | Planning needs reads. In a stall, "too late" would be said of a payment that the folder knows under the other spelling |
| Look in the treasury's record of paid terms, in place of a search | It has no month, so every later month would look paid. Members have no such record |
| A file for each month of a rent | The search finds January's part after February's, and needs no more files |
| Pay several months as one action each | Half could be paid, the caller would get a receipt for less than it asked, and a lost folder would have to recognise a sum in several lines |
| Let a payment of one month spill into the next | It changes what old programs' bytes mean: a mistyped amount is refused today |
| Date a request by what is owed, so that the ledger pays it once | A meaning hidden in a time, and such dates lapse after 400 days |

**Old folders.** Java's files are named by a hash, but hold the action. So the first payment from a folder files each under its identity too, once, and leaves the old files. TypeScript's store cannot list its
notes, so it also looks under their old names. Both are tested on folders that version 4 wrote, in `migrate/fixtures/outboxes-4`. A model that read this change found two holes in its first form: what a program
of version 4 paid from the folder afterwards was not seen, and one damaged file stopped every payment. So Java too looks under the old name of each payment, and passes over a damaged file until that payment is asked for.
A program of version 4 does not see what a newer one has closed.

**What it costs.** References that differ only in capitals or spaces are now one payment to an outbox, as they are to the ledger. A rent that is paid by name reads the payer's lines of the months
that are owed. The repeat of a treasury's payment from the same Java folder is *done before*, where it was the ledger's refusal.

**What no identity can do.** A plain transfer and a part of held credits leave nothing on the ledger that tells a repeat from a second payment. Without its folder, a program repeats them.

**Tests.** `PaysOnceTest` and `pays-once.test.ts` pay in twelve and ten ways, crash at each step, and run again with the folder whole, torn, older or lost, while the first action is still on its way.
