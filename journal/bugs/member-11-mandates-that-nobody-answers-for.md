# Mandates that nobody answers for

Found by reading the rules of [556](../decisions/556-what-outlives-a-phone.md) against version 1's. Four cases of `ChangedPhonesTest` failed.

- A thief granted a mandate and revoked the stolen key, which needs no delay. The owner found only their own device, with nothing left to remove, and paid the thief every month.
- Guardians revoked a stolen key without the owner, with the same result.
- Version 1 ended a revoked key's mandates by the clock, and left the record alone until the account acted. Read by the new rule, such a record had its mandates back.

| Option | Against it |
|---|---|
| Every revocation holds the key's mandates | Removing an old phone would stop the rent |
| A key with mandates waits the delay to revoke itself | The thief waits too |
| Hold only the mandates that name the key which is given up | The thief rotates it first |
| Settle all due motions at the move | A pass over every account, and it misses a revocation whose delay spans the move |
| **Mandates go on only if a key that stays has voted for the revocation** | A member who adds a key and has the old one revoke itself must confirm the rent. The page has no such step, and the command has `key rotate` |

Such a vote notes its key in `laterKey`, which version 1 left empty for an account's own keys. So old records need no conversion. The forecast lists what goes on, and the page shows that before the vote.

Any key of a trustee also cast its vote, where version 1 took only the named one. [670](../decisions/670-one-key-votes-for-a-trustee.md) mends that.

## What is not mended

- A key that left its account under version 1 can be enrolled again. Version 1 allowed that for every key, and the new account is empty.
- A transfer that is held against 16 long names still costs about five times what it did ([555](../decisions/555-what-has-a-name-happens-once.md)). It gives no wrong answer, and only quotas bound a flood of them.
