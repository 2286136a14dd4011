# An invitation lapses

A link held an account's only key for ever. One that lay in a mailbox could take the account, and any wage paid into it, years later. Nothing could withdraw it.

| Option | Against it |
|---|---|
| A date in the link | Only our own programs would heed it |
| The link holds a signed enrolment with an expiry, and the member sends it | The account has no number until then, so it has no name card and cannot be paid |
| A time in the account's record | One more field in every decoder, and in what a payer is shown |
| **A pending motion that replaces the key by nobody's** | 266 bytes of the co-op's memory until it is accepted |

A motion already takes effect by the clock, with no action and no sweep, in the ledger and in both libraries. The lapse is one more kind of motion.

A lapse alone would strand the credits in the account. So a steward can offer it again until it is taken, which also withdraws a link that has gone astray.
The steward who made a link could always use it. Now the co-op's other stewards can take such an account too, by a signed action that names them.

## A page without HTTPS

It warned that its key could be read, and made the key. Whoever is on the path can change such a page, so now it makes none and reads no key file.
That protects against an honest page on a careless host. It cannot stop a page that has been changed already.
The browser's `isSecureContext` decides, which also admits loopback and files. A key that version 1 made there still works, since its account would otherwise be lost.
