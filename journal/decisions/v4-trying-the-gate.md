# Trying the gate's last mechanisms

A tester who wrote none of them used them as a member would. The networks were four real processes, private unless said, on four cores of a
crowded machine. Each case ran once, and no time here is a measurement.

## What broke

**1. Leaving a closed space lost posts for good.** A founder posts in a space that shows its past, two members join, and she leaves before either has
asked for the past. Both read "locked for this key" for ever. So did a recovered member whose last fellow left. "One who is invited back still opens them" was
no way out: she was the only admin, and a private node shows no notes to an outsider. The cause is that a secret moves only when asked for, and a leaver answers no more.

| Option | Verdict, by reading |
|---|---|
| Answer the open requests before leaving | A newcomer who has not read yet has made none |
| Refuse to leave while nobody else has a secret | The member would wait for others to visit |
| Give every member all that they lack | An action for each newcomer of a space of thousands |
| **Give each secret to the first eight other members who may have it** | Chosen. A board is covered whole, and any further member asks those eight. It sends nothing if they have it |

**2. A made-up grant lost posts for good.** A member wrote a grant of 80 zero bytes to another's new key, for a key epoch from before his time. `key add` then skipped
that secret, and the check let the old key be removed. [The hand-over](../bugs/v4-hand-over.md#limits) had reasoned that there is then another member to ask. But that member need not have the secret.
Now the check tries the key that is at hand, and a key that leaves believes no note and gives everything, at one action for 512 key epochs.
Grants that their readers can verify would be better, as an ordinary hand-over could then heal this too. That needs a sealing without chance, which was not a thing to add unread.

**3. An account that was opened after a rescue got no notifications.** The service worker drops a push unless its account has at most ten digits. So
such a member would not have heard of a thief's recovery. The search for short numbers had looked for shifts and limits, and this is a pattern in a plain script. Found by reading, and shown by `worker.test.ts`.

**4. The check from outside had two blind spots.** No recorded client opened a poll twice, so its rule for *already open* never decided anything. The meeting now does, and
with the rule taken out the check reports a broken promise. And its model walked its accounts as an array, whose indices end at 2^32, so it skipped later series when a stall put off
a delay, when a guardian's key changed, and in a list of tenants.

## What held

| Tried | Result |
|---|---|
| Two rescues in a row, each losing an account, up to numbers of 16 digits | Both lost numbers are *no such account*, and their cards are proved absent, as is a bare place |
| A sheet's cell as a bare number, rounded to 15 digits, in scientific notation, or computed as a difference | Each is refused with its line. `="…"` and `#…` pay the right account |
| Such accounts in runs, statements as CSV and OFX, sealed references, rents, invoices, refunds, guardians, officers, rolls, tallies, bylaws, bans, closed spaces and records | Right. A mirror that lived through both rescues equals a fresh one. A node with an empty disk gave the same statements, and `audit` found nothing |
| The command of 876a4b42 there | It reads old accounts, their statements and claims rightly. It refuses a long name, and cannot act or mirror, as the changelog says. It gave no wrong answer |
| Paying by hand and by link at once, eight times from two devices and three from one | Each was paid once. Four races ended by the shared number, the others by a search or the folder |
| Links that were paid under versions 3 and 4, and rows on their terms 420 days later | Both rows were left out, and a third on other terms was paid. No date had been swept, since the new links came from a clock that was not set ahead |
| A poll of version 3 in a private space, after the upgrade | A voter who had left replaced her ballot, and was refused the records. The command refused to open it again |
| A voter who has left a private space of version 4 | She reads and saves her own poll, and is refused a later one, the list of polls and the members. The saved proof has neither the other question nor a record's key |
| An archive that was begun after a rescue, on a public network | `audit` found its lines right, a long number's among them. It ran no block again |
| A recovery that was pending across the upgrade | The landlord is owed February, and later months are held |
| Shards behind 50 lost periods: the two oldest backups, a third 15 s later, and then three kills | All four nodes gave all 32 posts within a minute, and no erased text came back |
| A treasury's 140 key epochs, an election, a new key by the elected officers, and a take-over that was killed once its first action had landed | All 140 posts opened, and the repeats sent nothing. One grant holds 512 secrets, so a kill *between* two grants of a space was not reached |
| The check from outside, on a public network with a rescue under load | All promises kept. Two of its proved reads were of accounts in the new series |

## The second reading

| Test | Judgement |
|---|---|
| `ClosedSpacesTest#aChangedPhoneKeeps…` | As strict. Only the lost phone's file is away for one command |
| `WhoMayActTest` | As strict. Its earlier poll has other words, so opening one is still refused for the signer alone |
| `RenumberedTest` | Stricter. Every case of version 3 is kept, nested. It no longer demands that a number is reused, which was the bug |
| `RetiredNumbersTest` | As strict for version 3's retired numbers, which are the only ones left. It has no twin for a lost number of version 4 |
| `push.test.ts` | Stricter, by reading: the same demand, now with a renewal under way. It was not run |

## What is left

- A removal still believes the notes about a *third* key that stays, and a leaver believes them about other members. A hostile member could use either. [Since mended](v4-trying-the-leaks.md).
- A leaver gives only what the device at hand opens. The last member's leaving gives up all posts, also for somebody who is invited and has not joined.
- The mirror's tables have bare numbers beside `accounts.name`. A spreadsheet rounds one of 16 digits, so a query for one should join the name.
- Not tried: two rescues from one backup beyond its author's test, and the page with long numbers. The nodes with empty disks were not seen to take a snapshot.
