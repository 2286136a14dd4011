# Sealed references, and plain names

[673](673-references-are-not-sealed-yet.md) found that a reference is also a name, by which the ledger pays a thing once, and proposed a keyed tag for it. This entry takes the two apart: free text is sealed, and names are not.
So no rule of [555](555-what-has-a-name-happens-once.md) has changed, and nothing about paying once rests on a secret.

## Why names stay plain

All four were worked through on paper, and none was built.

| Design | What it breaks |
|---|---|
| 673's tag under an account's secret | A recovery can lose the secret, and an officer or a new phone may not have it yet. "Once" is then a client's search and a question. Guardians must hold the secret, and so can read with an operator's help |
| No tag: the ledger marks only recipient and amount, and a client that has opened the earlier ones says so | It needs no secret. But a run's row of that amount must be skipped or paid blindly, and either can be wrong. So can an erased one |
| Random tokens as names, with an encrypted dictionary for each pair | The rules stay as they are, but every new text is a second action, and a new device reads the pair's whole past before it pays. A lost or erased entry pays twice |
| Deterministic encryption under the pair's key, inside the reference | Rows and statements are cheap, but nothing can be erased, and the key can be lost as above |

Rows defeat every design that erases. An envelope has 234 bytes for two devices, so a batch's 256 would take 60 KB, and an action has 17. Each would be a post, and its payer would read 256 cards for each batch.
Ciphertexts also differ at each sealing, while officers approve a root that any machine must be able to make again from the sheet.

## What was built

| Choice | Instead of | Why |
|---|---|---|
| One action, which carries a post's body | A post, and then a transfer that names it | No second wait, no orphan when the payment is refused, and `--sign-only` still sends nothing. Posts already know how to be erased from disks, shards and archives |
| Sealing for the devices on the two cards | A published key for each account | No first action, no state for ten million accounts, no payee without a key and so no fallback to plain. A removed key is left out at once |
| A commitment of 20 bytes in the line | Proving the post | An opening verifies with any receipt or statement, also after an erasure. It also keeps a payer from showing two devices two texts, which AES-GCM alone allows |
| Shares hold the envelopes' secrets | The texts | Erasing one post is then enough. The commitment's salt is inside the envelope, so a secret confirms no guess afterwards |
| The other side shares again after a recovery, when asked | Guardians keep a copy; or pages do it unasked | Guardians may not see a balance, and should not see this. An account that a thief has taken gets nothing by itself |
| An outbox keeps each opening beside its action | Comparing sealed actions with each other | A payment that went plain for an open invoice, and is repeated after a crash, would be sealed the second time, and not be known |

A client leaves a text plain if it is a rent's or an open invoice's name between the two, or was paid plain in the payer's last 1,000 lines. The last is for a settled invoice, which only its creditor's tree still lists.
It reads the lists by party, since asking for a name's hash would let the node guess the text.

## What it costs

A plain transfer has the same bytes and rules. Real, on a quiet machine, in turn (`LedgerBenchmark run FOLDER 4030 8 1000`, the peak's mix): 15.1, 14.8 and 15.6 µs an action before, and 14.0, 14.0 and 15.4 after.
`peak.json` has no references, and was not run again for this. A sealed transfer has about 280 bytes more.

Real, one run on an overloaded machine, with 911 lines (`references.benchmark.ts`), in seconds. The commands' times include the start of Java.

| | Plain | Sealed |
|---|---|---|
| Ten payments by an outbox | 6.3 | 4.5, so it is lost in the noise |
| The TypeScript library's statement | 0.13 | 1.8 |
| The command's statement | 3.1 | 4.6 |
| The page, until the newest references show | 2.0 | 2.2 |
| `key rotate` | 3.1 | 5.3 |

Reading the code found one leak before it landed. A node puts the erasure of a post that it has dropped into every space's feed, and an envelope's record names payer and payee. `SpaceFeedTest` now holds that.

## What is left

- Names, rows and a treasury's payments are plain, and those are most of a payday.
- An invoice that is typed by name is sealed, and so not refused as paid, if somebody else has settled it, or the payer did over 1,000 lines ago. Its link and `claim pay` are refused as before.
  Nor does a sealed "Rent" count for a mandate that the node had not shown yet. Clients still stop that month's collection if the amounts are equal.
  [904](../bugs/904-a-sealed-reference-paid-twice.md) mends both.
- Officers, named readers and mirrors see only that there is a reference. So does a program that reads JSON or a feed without the account's key, which is why a link's reference stays plain.
- A key that version 1's page made cannot decrypt. Neither can a member's key read what was sent before they took up their invitation. Both need the payer to share again.
- A new device costs a read of the whole statement and of each envelope, and 20 bytes of the account's quota for each. If that fails, the key changes all the same.
- Sealed references take post numbers, so a space's posts no longer begin at 0 in a new network.
