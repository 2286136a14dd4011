# The Java outbox paid twice if the reference spelt the debt differently

**Found by** a model that tested the clients. A program paid 40 of the invoice "No. 7" as "no. 7", died before `close`, and paid 40 again from the same folder.

**Cause.** The planner signed a payment of the debt in the debt's own spelling. The folder compared that with the intention byte for byte, and found no equal action.

**Fix.** [One identity](../decisions/v5-one-identity-for-a-payment.md), with the folded name.

**Tests.** `PaysOnceTest.inEveryWayToPay`, `RepeatCasesTest`, and `OutboxFolderTest` for a folder of version 4.
