# The TypeScript outbox paid a part of a treasury's debt twice

**Found by** a model that tested the clients. A bookkeeper's program read the debt, paid 10 of it, was killed, read it anew, and paid 10 more.

**Cause.** The outbox noted only parts that the signer paid from their own account. Parts of held credits were noted by neither library.

**Fix.** Both are noted under their [identity](../decisions/v5-one-identity-for-a-payment.md), and the outbox searches the statement as Java's does. The page has shown the member what is paid, and says so by `isPartSeen`.

**Tests.** `pays-once.test.ts`, and `repeats.test.ts` for a folder of version 4.
