# The TypeScript outbox, numbers, and a page after a rescue

## One outbox

Only the page had one, so a program had to store, resend and compare by itself. It is now `Outbox` in the library, over a store of five methods. The page's store keeps
version 1's layout, so nothing is converted; `version-1.test.ts` opens what the real version 1 left. For a folder, a lock file was rejected since a crash leaves it behind.
Renaming one marker file is a compare-and-swap, as the page's IndexedDB transaction is.

| A repeat of | Is stopped by |
|---|---|
| a request, a run, a month's rent | the ledger, from any device |
| a transfer from this store | the outbox, for good, until the caller names the earlier one |
| a transfer from another device | a warning, from 35 days or 1,000 lines of the statement |
| a rent, by hand under another reference | a warning to the tenant, and to the landlord who collects |

A typed reference was not made a name that the ledger pays once: "bread", every week, is meant each time.

Collecting from 2 tenants was reviewed in 0.21 s and paid in 0.35 s; from 200, in 0.36 s and 24 s (`landlord.benchmark.ts`: one run, four real nodes, a shared and overloaded machine).
Each collection is signed after a read of its own, one after another. Signing them together was not tried.

## After a rescue

The page kept a bare position, which no rescue could lower, and lines that it never looked at again. Two things can tell what was lost:

- **Its own receipts.** The outbox keeps the newest 256 KB of them, and sends the same bytes again for those that `isGivenUp`. That check costs a pairing each, and every network
  that has moved from version 1 has a restart. So each receipt is marked with the branch on which it last held, and is checked once for each rescue.
- **Its lines,** which have incoming payments too, but no certificates. Comparing positions with the restart's is wrong after two rescues, and for lines that version 1 stored.
  So the page reads the new lines back to the newest one that both chains share. That needs no knowledge of the rescue at all.

## Numbers

`amount: 99.99` paid 99: comparing a `number` with a `bigint` is allowed, and `Uint8Array.of` drops the fraction. The same looseness made `queries.run(1, name)` compare
`1n !== 1`, and let `patienceMillis: NaN` through. Refusing every `number` would have broken programs that write `amount: 25`. So a safe integer becomes a
`bigint` where it enters, and all else is refused. All 28 tests of that failed before.

**What went wrong.** The check on queries looked at every argument, so `numbers.map(queries.account)` failed on `map`'s array. No unit test used that form, and the browser tests were not run first.

## Days and months

Lines were shown in local time, while periods, files and the rent were in UTC. UTC everywhere would have been less code, but a payment made late on the 31st in Los Angeles would then be
shown as February's. So all of them use the device's zone, and a collection names its month ([555](555-what-has-a-name-happens-once.md)).
