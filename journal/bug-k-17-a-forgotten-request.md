# k-17 and k-18: A request that the ledger does not remember can be paid again

**Found by** reading. Partly mended.

**Cause.** Without room, an account keeps the marks of 32 requests. A request that is older than a forgotten one is refused, but a run's row has no date.

**Mended,** from version 3. Rows leave marks too, so one long run pushed out the very request that its later row paid again. Rows' marks now go first, since forgetting one only causes refusals. `OwedOrPaidTest.aLongRunDoesNotPushOutTheRequestThatItsRowWouldPayAgain` was seen to fail.

**Still open:** over 32 requests, in a co-op with no memory to spare. `norDoManyOtherRequests` is expected to fail. These were reasoned, and not built:

| Option | Against it |
|---|---|
| Refuse every row with a reference once a request is forgotten | It stops that payer's wages for good |
| Keep a Bloom filter of the forgotten | By calculation, 1 KB drops a third of all rows after 3,000 requests |
| Refuse a request that has no room | A steward could then stop every member's requests |

An invoice is not affected, since it is a claim.

**k-18 is open too.** Version 1 paid a request by a plain transfer, which left no mark. Our clients search the statement, and a program that signs for itself may not. The state does not hold what a rule would need ([640](640-a-request-paid-under-version-1.md)). `norIsARequestPaidAgainThatWasPaidAsVersion1Did` is expected to fail.

**k-33 is no bug.** *Request too old* says that the ledger cannot tell, and calls nothing paid.
