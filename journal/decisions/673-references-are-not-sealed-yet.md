# Why references are not sealed yet

The aim: a payment's reference is sealed for payer and payee, can be erased, and can be shown with its proof. Named payments must still happen once, statements must read as before, and the node must pay next to nothing.
Nothing was built. These designs were worked through on paper, and each small one breaks a promise.

The obstacle is that a reference is also a name. The ledger holds a request, a run's row, a rent and a transfer against each other by their folded text ([555](555-what-has-a-name-happens-once.md)).
So all of a payer's devices must turn one text into the same tag, for ever, and after a recovery too.

| The tag on the ledger | Against it |
|---|---|
| A ciphertext, or a salted hash | Two devices make two tags, and pay twice |
| A salt from the request's link | A run's row for the same invoice has no link, so [member-12](../bugs/member-12-a-rent-paid-by-hand-and-collected.md) returns |
| A hash with no key, even a slow one | "Rent" and "Invoice 1234" are found by trying, also after an erasure |
| The same, cut to 24 bits | It still confirms a guess, and now and then calls an unpaid invoice paid |
| A hash under the device's key | A new phone pays again |
| A hash under a secret of the account | It works, until a recovery loses that secret. Then a run is paid again under its old name, and the statement is blank |

The last is the way, and needs these as well:

1. **The secret outlives a recovery.** It is wrapped for the account's devices and for its guardians' or officers' accounts, and wrapped again as they change. Unlike a space, an account has no other members to ask.
2. **The account's record commits to it,** and a sealed payment names that commitment. A device with another secret is then refused, and does not pay twice. A new secret, after a theft, must keep the old one for tags.
3. **Plain names end.** An account that has a secret must be refused a plain reference, or an older program pays the same invoice beside its tag. Its runs, rents and paid requests from before need both forms.
4. **The ciphertext lies outside the action and its statement lines,** as a post's body does, or it cannot be erased. As a post of its own it would add a record, a page entry and about 300 bytes to each payment that has a reference.
   A run can share one among a batch's rows only by giving up the erasure of one row.

The tag would be a hash of the folded text under a key that is derived from the secret for that text alone. The payee gets that key with the text, so either side can show both to an auditor, beside the receipt.

A sealed note beside a public name would be easy, with the envelopes of [672](672-closed-spaces.md). It was left out: members would take the field that is shown on statements for the sealed one.
