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

Still possible: a rent that is paid under a different reference is collected too, and only the page warns. A request that a run's row has paid can be paid again from its link.
