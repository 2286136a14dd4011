# A first key is a file too

**The problem.** Safari clears a site's storage after seven days without a visit, unless it has granted `storage.persist()`. That is from its documentation; no Safari was
run. The page ignored the answer, and its key could not be exported. So a member who came once a month could lose the account.

| Option | Against it |
|---|---|
| A warning | There was one, about losing the device |
| Demand a spare key once the account is open | A member sends their code, the steward enrols and pays them, and they come back on the eighth day. A second key also costs the co-op memory, and makes naming guardians take three days |
| A file only where the browser refuses to persist | Two ways to join, and the answer may wait for a prompt |
| **The first key is saved to a file before it is used** | Chosen. Joining and paying take five taps instead of four, and the seed is in the page's memory once |

The browser's copy still cannot be exported. [680](680-every-key-is-a-file.md) has further devices, and version 1's keys.

The cost: the file and the first device are one key. Whoever has had that device stolen must replace the key, with `commons key rotate` or from a device with another.

## A spare key's file opens something

The file used to be saved as the action was sent. With eight keys the ledger refused, and the file opened nothing. Saving it only after the receipt would, after a crash,
leave a key that nobody has, and an account that looks safe. So the seed is stored first, the file is offered once the account is proved to have the key, and the seed is deleted
when the member has saved it.

## Firefox 134

It stores an Ed25519 `CryptoKey`, and throws when the request's result is read. That happens inside the success handler, so the promise never settled, and the page said
"Looking…" for ever. The result is now read outside the handler, and a new key must sign once from storage. If it cannot, the seed is stored instead, and the page says that
scripts can read it. With that, a newcomer joined and paid in the real Firefox 134.0.
