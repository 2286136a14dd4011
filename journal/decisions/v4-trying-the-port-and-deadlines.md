# Trying the port and deadlines

Tried by a model that had not written them, on four private nodes as processes, from Python and the command.

## What held

Forty callers paid with deadlines of 2 to 5 s, half with sealed references. Four times two nodes were paused, and twice the mirror was killed in that stall. Real, one run each:

| The nodes' clocks | Done | Expired | Unsent | Answers that changed later | The balance |
|---|---|---|---|---|---|
| Right | 324 | 117 | 25 | 0 | as answered |
| A day ahead | 368 | 121 | 31 | 0 | as answered |
| A day behind | 346 | 100 | 45 | 0 | not read: `commons balance` refuses so old an answer |

Some forty odd bodies, amounts and texts moved nothing that they should not.

## What did not

Each has a test in `PortTest`, `DeadlineTest`, `deadline.test.ts` or `examples/run`.

| Fault | Cause | Fix |
|---|---|---|
| With an older or no `port.db`, a repeated key paid again | Only that file knew the key. The guide warned of it | Below |
| A copy of `port.db` lacked keys, even after an orderly stop | They were in `port.db-wal` | A rollback journal, so each commit is in the one file |
| A folder that was used with another network would have answered for the first | The file named none | It does, and is refused |
| A treasury's payment without a reference got 503 for ever, which the example repeats | The operation was built only after the check of the input | It is built in the check too |
| In a stall, `pay --deadline 6` signed, and said *unknown* after 35 s | To a new client the stalled network's last block was new | A block counts only if its time agrees, within 4 s, with the device's clock or with the block before. A wrong clock costs a new client one more block |
| Java's outbox said *too late* of a payment that a second call had made meanwhile | It looked at the folder only before it waited | It looks again, as TypeScript's did |
| The example crashed on `25.50`, and paid 25 for `2_5` | `int` | It checks its arguments |

**A stricter rule failed.** Two stalled nodes that are a block apart still pass for time running, and the call then ends as unknown. So block time first had to keep pace for a
whole second. With a wrong clock that can take two idle blocks, and on a crowded machine `deadline.test.ts` then got *unsent* from a healthy network. To refuse such payments is worse.

One old block no longer has an action signed. So the test of signing anew now replays several, which show time passing. Its assertions are the same.

## A store that has lost keys

| Option | Why not |
|---|---|
| The number from the key's hash | An account keeps few ranges of used numbers |
| Refuse to start if the ledger has payments that the store lacks | A phone makes those too. And whoever overrides it still pays twice |
| Refuse each equal payment that the store lacks | One by hand would block a till's price for weeks |
| **The same, if it was signed by this key and its expiry ends in the mark of this idempotency key** | Chosen |

A short expiry has room for nine bits, so one in 512 other keys is refused too, for each equal payment that the store lacks. That is why the answer is 409 and never 200.
The mark is an HMAC under the signing key, or operators could test guesses at a sealed reference that is the order's name.

The search begins at the store's newest receipt for that payer, so an ordinary start reads one page. What it finds is stored, since later receipts would hide it from the next start.
The port's rates were measured before the rollback journal, which has more syncs in each shared commit, and not since.

A key that was answered with 402 leaves no payment to find, and an action on its way has none yet. The first stays a limit, and the second [is mended](../bugs/bug-v4-a-lost-key-in-flight.md).
