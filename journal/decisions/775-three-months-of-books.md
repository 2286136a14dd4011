# Three months of a housing co-op's and a bakery's books

Claims, credit, registers and leaving were tried from the manual, by a model that had not written them.

## What was run

Real: four private nodes with cents, their clocks set to 27 January, 5 February and 4 March. Two treasuries with three officers, and 1,206 tenants, of whom every tenth runs out of money.
Some members had two devices, each with a folder or a browser of its own. Every balance, and what each tenant owes, was compared each month with a model of what the people meant.

The command was killed within January's collection, and Chromium within February's, each with a node. The page and the command then collected side by side. A browser was killed after a double tap on a payment,
two phones were changed, and most steps were repeated or sent from both devices. None of that cost or doubled a cent. The faults lay between the months.

| What happened | Mend |
|---|---|
| **Paid twice.** February's rent, the mandate's first, was paid by hand on 27 January. Its collection was stopped, until March was collected: then a repeat took February again | Once a later month is paid, a payment by hand in the week before an unpaid one stays in doubt. That also stops a collection after a late payment of the month before, for a question |
| **Lost.** A rent was held in February, and paid by hand in March. That counted for March, and confirming did not bring February back | The rule that hid a held rent's past months is gone |
| **Lost.** January's arrears were paid in February, and the rent was then set up anew. The command said that February was paid, and allowed only March | A line does not say for which month it was. The command says so and takes `--beside-rent`, and the page warns. The ledger still refuses a month that it knows to be paid |
| For the same reason the page would not confirm a held rent that was half paid | The ledger has counted that, so the page does not look |
| A customer sent an invoice with the name of her refund. It caught the bakery's payment, and the refund stayed owed | A payment goes to an unaccepted invoice only if nothing else of that name is owed |
| A treasury's second month of rent, and its second equal part of an invoice, were "paid already" | An approval can name what is left, and counts only while that holds. The command works that out only for a payment of all the rest: for a part, a late officer and a repeat would pay the next one |
| A row of 100.00 for an unpaid invoice of 99.90 was "paid already", in a run with "2 of 2 rows done" | The words give both causes, and the count leaves the row out. Its verdict is still *already paid* on the wire |
| By reading: a thief's accomplice could forgive one cent of a held rent, and so write the rest down as the victim's debt | *Mandate held* |

Before the mends the housing co-op ended 819.90 off the model. After them the same months agreed to the cent, in one run. One step of that run looked in the wrong list of the page, and became a browser test.

These held: two devices racing for one credit limit, and three limits for one ceiling; a move or a closing in debt; closing from one of two devices; a treasury's move; a stranger's and a landlord's reads;
nine tampered statements or proofs; and a register of 1,500 in euros, with semicolons and decimal commas, killed half way and repeated twice.

## Judged, and left

- A stranger's rent: [776](../bugs/776-a-strangers-rent.md).
- A month that lapses for want of room. Cancelling a mandate frees the room of 8 to 15 months, by the length of its name, so a tenant who fills the quota escapes only months that nobody has touched for longer. If a vote has put the co-op over its budget, untouched months can all lapse.
- A tenant who cancels before this month is collected does not owe it, though the arrears showed it. Otherwise whoever cancels a day late would owe a month more.
- On a private network whose time leaps by a month between two of one command's reads, the second got "the pass has expired". That was seen once, with a device whose clock was two months behind.

## Not run

Firefox, the register and the statement's proof on the page, lying nodes, and other load beside the 1,200 rents. A past month's statement is refused while the nodes' clocks are ahead, so the tampered ones were of all three months.

## The changed tests, read again

`PaidOnceTest` and `RentByHandTest` changed one expectation each, as missed months and part payments require. `RandomAccessTest` and `ListsTest` are as strict as before. `HostileActionsTest` gives half of one case's draws to claims, and checks more.
`authority.js` now lets a collection be for less than its mandate, and for a past month since the grant. The model beside it still demands the exact rest.
