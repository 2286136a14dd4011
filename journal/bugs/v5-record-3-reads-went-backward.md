# Reads went backward after a statement, or after a proof that an action was closed

**Found by** a model that checked the record of real networks. `commons statement --to` closed with 995, and `commons balance` then showed 1,000, from a node that was cut off.

**Cause.** Each kind of request raised the client's position by itself, and two had forgotten to.

**Fix.** In Java every verified block of any answer raises it, in `NodeClient`, before the answer is looked at. The calls in each request are gone. In TypeScript every proof of the state passes through `Client.acceptAnswer`, as receipts do through `accept`.
The command saves the position before it prints a statement.

**Tests.** `StatementTest.theProofOfAStatementOrOfAUsedNumberRaisesThePosition` and `old-statement.test.ts`.
