# The page went on saying what had stopped being true

Four bugs with one cause: a sentence was chosen once, or from the absence of data, and never checked against the ledger again.

| What it said | Why | Now |
|---|---|---|
| A removed device: "You are in no space yet", or "Looking…" for ever | No record was taken for an empty record. Only the balance looked at the nodes' refusal. | The session knows, by the public card, that its key has left. Each tab that needs the account says so. |
| There too, four days after a payment lapsed: "Waiting… this page keeps trying" | A private node tells a removed key only *wrong key*, on purpose: whether a number is used is the account's secret. So no proof of expiry ever came, and a program's `outbox.resume()` never returned either. | The card proves the ledger's time and the keys. Past the expiry, with the key gone, the fate is `shut-out`: it can happen no more, and this device cannot see whether it did. |
| "Paid only once enough officers have approved", after the payment | Only a `vote` was watched. An approval by paying, by changing a claim or by adopting bylaws was not. | Each is watched until its motion has left the treasury's votes. |
| An erased post stayed for 25 s, after "erased at once, for everyone" | Nothing in a space's record changed with an erasure, so the page read all its posts again every 30 s. | In version 4 the record names the space's newest action, and the page reads the posts again when that changes. The dialog says that an untouched page shows the post until its next look. |

## Options that lost

- *Calling the lapsed payment "Not done".* It may have been applied before the key left. Saying so would invite a second payment.
- *Reading the posts on the screen at every look* was my first fix, and worked. It cost about five reads every 1.5 s in a silent space, and went
  once the record had that field for the sake of feeds.
- *A feed for each open space* holds a connection for each page, of which most are looked at by nobody.

The command needed no change. It has a finite patience, and says that the key is not the account's.

`removed-device.test.ts`, `invoice.test.ts` and `closed.test.ts` have a test for each, which fails on the page of version 3.
