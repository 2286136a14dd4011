# A rent that was paid by hand, and collected as well

A scripted month on four real nodes, in the page and the command, compared 13 balances with separate books after each step. Races between two devices, double taps, browsers killed in a request
and in a run, other spellings, a bounce and a recovery all left the books right. Five steps did not:

| Step | What happened |
|---|---|
| On 1 February in Auckland, with January missed, `commons pay --reference Rent` | It counted for January, and February's was collected three seconds later |
| The same at noon on 31 January in Los Angeles, with January paid | It was done, as February's, without a word |
| In the page on that day, a rent that starts next month, and this month's by hand | It counted for February, which the landlord could then not collect |
| After a bounce, `commons pay` of the amount with no reference | `mandate collect` took it again. Only the page warned |
| A treasury paid its rent as a run's row, with the rent's name | It was collected again |

A transfer names no month, so for the 26 hours in which two are open the ledger guesses. A row is never held against mandates.

| Option | Against it |
|---|---|
| The ledger refuses such a transfer while two months are open | Those are the hours in which rents are paid |
| The ledger holds rows against mandates | A batch is paid whole, so one rent that is paid already would stop 255 wages |
| The command sends a collection instead | The outbox would not know it for the transfer's repeat |
| **Clients refuse before they sign, and say what to do** | One more read for each of the Java outbox's payments. A program that signs for itself gets the ledger's guess |

A run that has begun is never refused for this, so that it can be finished.

That left two ways to pay twice: a rent under another reference, of which only the page warned, and a request that a run's row had paid.

## The second mend

A row is now held against mandates and paid requests as a transfer is, and the batch **skips** one that is paid.

| Question | Chosen | Against the other |
|---|---|---|
| Does a skipped row take a position? | Yes, with *already paid* | Without one, nothing would prove to a second machine which row it was, and row i would not be at p + 1 + i |
| Does a row stop an equal row of another run? | No, only a request | "Wage", 1,000, to the same member is honest every month |
| Are rows without a reference remembered? | No. A request with a run's name is refused as one that the ledger cannot judge | Two million marks a month, for a case that needs one look-up |
| Who learns of a skip, if the batch's receipt is lost? | The run's record has a bit for the batch, and its rows' receipts say the rest | A list of rows in the record has no bound |

A rent under another reference has no name, so no rule can know it. Both outboxes, both run payers and the command now refuse a payment to the landlord with the rent's amount or name, and a collection after such a line in the month or
the week before it. `--beside-rent` says that both are meant. A payment with neither the amount nor the name is still not noticed.
