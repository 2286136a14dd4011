# k-31: A node could leave entries out of an account's feed in TypeScript

**Found by** reading. Behind a lying relay, the feed brought a payee two of three payments, with no complaint.

**Cause.** Each entry was proved, but nothing proved the gaps between them. The feed also resumed after whatever block a node had last named.

**Fix.** The feed passes a position only if the accounts' proved records and lines show that it has no line of theirs. Java chains the entries and compares afterwards. That would hold a stream's entries back, so this reads the positions ahead.

**Cost.** One read of each account for each block that has an entry, and the lines once more. A catching-up feed first reads all lines back to its start.

**What stays.** A space had no chain over its actions [until version 4](../decisions/v4-a-chain-for-each-space.md). A program that reads plain HTTP must check for itself.

**Test.** `web/browser/feed.test.ts`, seen to fail. The scripted node of "a feed cannot skip an action" answers no reads, so that test now supplies the account's record.
