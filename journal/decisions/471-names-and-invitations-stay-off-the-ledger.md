# 471. Names and invitations stay off the ledger

**The problem.** Joining took two strings of 64 digits, the key lay in local storage as text, and a payee was "1-95, of co-op 0".

**Joining** needed no new rule. The steward enrols a key that only the link holds, and the member's device rotates it away, so the link works once. A voucher on the ledger could lapse, and would
keep the steward from holding the first key. But it is a new kind of record, and a steward can open accounts for themselves anyway. What we first missed: a steward could add a second key, or guardians, before
handing the link over. So the client refuses an account that has any, before the rotation and after it.

**A name** is a steward's signature on the account and the name, which its owner passes on in a request. A salted hash in the account would outlive the steward's office, but costs every member 32 bytes of heap, and still needs the
name to travel by link. The price is that names must be given again when a steward's key changes; the gain is that dismissing a false steward withdraws all of theirs.

**The key** is a WebCrypto key that cannot be exported, so there is no backup of it. A spare key is a second key of the account, which can be revoked.

## The page's start

The new views and the QR library took the page from 203 KB to 285. On a machine with a load of 40 to 120, the times of `npm run benchmark` overlapped too much to tell them apart (first visit at `SLOWDOWN=4`: 905 to 1,601 ms before, 1,049 to 1,868 after).
So we took the main thread's processor time until the balance is shown, by putting Chromium's `TaskDuration` in thread ticks in place of that benchmark's clock. Medians of 15 visits, in turn, in ms and not slowed down:

| | First visit | Second |
|---|---|---|
| before `00b5da30` | 217 | 157 |
| `00b5da30`: the QR library behind `import()`, in the same script | 249 | 176 |
| the QR library as text in the page, run when first needed | 219 | 163 |

We had guessed that code which is not run costs nothing. It is still parsed.
