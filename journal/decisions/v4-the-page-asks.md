# The page asks which debt a payment is for

## The problem

A member tried the page of version 3 at a phone's size, with months passing by `--days-ahead`. Six things went wrong, and all had one
cause: a payment could not say what it paid, so the page guessed from amounts and dates.

| Seen | Why | Now |
|---|---|---|
| "Garage February", paid on 9 January, was collected again on 2 February, and nobody was warned | The guess looked back only 7 days before a month. A month could not be paid ahead | The dialog offers the coming month, and the payment names it |
| A new link on the terms of a paid one was paid from each of two devices | The ledger knew a request by its terms, so the page fell back to a plain transfer | A link is known by its date too. There is no fall-back |
| A part of an invoice was paid from two open dialogs, each of which said "Then 40.00 is left" | Nothing tied the payment to what the dialog had shown | It names what is paid so far. The second is refused, and says what is paid |
| "Wages January" was paid after "Wages Jan", and a row that stood twice was paid twice | Nobody looked | Each officer, and the sender, is shown those rows |
| "Stop it" wiped the running month | The ledger's rule | It stays owed, and the dialog says how much |
| "You paid an equal part" for March, because of February | An equal amount was taken for the same debt | A payment of a debt has no such warning |

Refunds had four smaller faults. The page now reads the refund so far from the seller's own book, shows it, and adds to it.

## What went

`rent-by-hand.ts` (201 lines: `RentWatch`, `lookalikeOf`, `mistakenFor`), `requests.ts`, the three planners of `payment.tsx` with their eight
warnings, the landlord's search of the statement before each collection, and the money views' branches for version 1. In their place are
`offers.ts`, whose one function says whether a reference names a debt or the payer must be asked, and `book.ts`.
`test/payment-cases.json` holds that function and Java's to the same answers.

## Decisions

- **Nothing is chosen for the payer.** With the likeliest debt preselected, a deposit would go to the rent at a tap. The price is one more tap
  for each payment to a creditor that does not name a debt. Only accepted debts are offered, or a stranger's invoice could get into every dialog.
- **A program's `payRequest` stays what it was.** The outbox could have turned it into a dated request. But the old manual says that
  equal terms count as one, so a program may sign its retry with a new time, and would have paid twice.
- **The outbox still remembers equal parts.** I first took `paid` to make that unnecessary. It stops a stale dialog, but not a program that is
  run again: that reads the debt anew, and would pay on top of its first part. The page passes the check, since its dialog shows what is paid.
- **A payment by hand is looked for again when the member confirms a link.** A transfer leaves no record but its line, so the ledger cannot refuse
  a link that was paid by hand meanwhile. Two confirmations within the same second can still both pass. I first did that for every
  transfer. It cost each a round trip, and with silent nodes doubled the wait for an error, which the test of two tabs showed.
- **A link that the payer takes for one of the debts pays that debt,** and leaves no record of the link. So when it is opened again, the
  dialog says that as much has been paid since it was made.
- **Another's invoice cannot be read,** and a proof of it would show the creditor's balance. The page goes by the member's own payments,
  and sends what it takes to be paid. If others have paid, the ledger refuses and says how much, and the form then asks for the rest.
  My first version took that from the notice, and asked for the whole again as soon as the notice was closed. The browser's test found it.
- **One warning by amounts stays, because it is exact:** the member's payments under an invoice's name add up to more than the invoice counts.

On a network that has not voted yet, a payment is signed in version 3's form, and a coming month is refused with the reason.

## Tests

`next-month.test.ts`, `once.test.ts` and `claims.test.ts` have a test for each row above. They were run against the page of version 3 too, and fail there.
