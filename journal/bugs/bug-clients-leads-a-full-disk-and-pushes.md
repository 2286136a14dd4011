# Leads about the TypeScript outbox, pushes and registers

**Found by** testers of the clients and of outside formats, by reading. None was shown on real processes. Each test was seen to fail without its fix.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| After a payment whose note a full disk had refused, an equal `act` in the same process paid again | The outbox knew that the stored action had its receipt, and left the rest to the note | It writes that note first, and sends nothing until it can | `outbox.test.ts` |
| Members with Chromium could not subscribe to pushes | Its endpoints are on `jmt17.google.com`, which other senders list too | That one origin is allowed | `PushServicesTest` |
| Each push had a new token, though Apple asks for at most one an hour | | A token serves its origin for six hours. No real service was called | `PushServicesTest` |
| A credit limit that was changed in a register was ignored in silence | A statement's line has the opening balance, but not the limit | The command and the page say so. To refuse the row they would need each opening action, from blocks that may be in shards by then | `MoneyTest.aRegisterBringsItsBalancesOnceHoweverOftenItIsRun` |

**No bugs.**
- All webhooks share one secret. They are all the operator's own addresses, and a new secret would break every receiver.
- A mirror that is started while PostgreSQL recovers ends with the database's message, and loses nothing.
- `WholeFile` does not sync the parent of a folder that it has made. We know of no journalling file system that loses the folder of a synced file, but did not try one.
