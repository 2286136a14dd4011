# k-17 and k-18: A request that the ledger did not remember was paid again

**Found by** reading. The fixes are rules of version 3, and their tests are in `OwedOrPaidTest`.

## k-17: no room for the mark

**Cause.** Without room, an account keeps the marks of 32 requests. A request that is older than a forgotten one is refused. But a run's row has no date, and a treasury's payment is dated anew each time.

**First fix.** Rows leave marks too, so one long run pushed out the very request that its later row paid again. Rows' marks now go first. `aLongRunDoesNotPushOutTheRequestThatItsRowWouldPayAgain` was seen to fail.

**Second fix.** A request's dropped mark goes into a Bloom filter, `DroppedRequests`. A row or a request that matches it gets *cannot tell*. `aRequestWhoseMarkHadNoRoomIsPaidNeitherByARowNorUnderANewDate` replaces an expected failure, and the model of debts no longer excuses either repeat.

| Other option | Against it |
|---|---|
| Refuse every row with a reference once a request is forgotten | It stops that payer's wages at once. The filter does so only after thousands |
| Refuse a request that has no room | A steward could then stop every member's requests |
| Never forget | The state would outgrow its quotas |

**Cost.** Such an account holds up to 4 KiB that no quota counts. The filter is emptied 400 days after its last mark, as an invoice is forgotten. A row or a newly dated request can then pay those terms again. By calculation it refuses one unpaid request or row in 200,000 after 1,000 dropped marks, one in 200 after 3,000, and half after 10,000. With room, an account keeps at least 87,000 marks before it drops one.

Version 2 kept no filter. If it dropped any of a payer's marks, all of that payer's rows with a reference are refused for 400 days from the newest one's date, unless they go to a claim (`norByARowIfVersion2HasDroppedIt`). So undated requests that version 2 dropped are not covered. At first neither doubt ever ended, which would have broken a working payroll for good. Transfers and rows without a reference always pay.

**Still open.** A row's mark goes without a trace, so an equal request that is made after that row is paid. Rows in the filter would fill it with one payroll, and stop that payer's requests. No state of a fixed size can do both: once there are more sets of paid rows than states, two sets share a state, and a request that is in only one is either paid twice or refused though new. `aRowWhoseMarkHadNoRoomStopsARequestThatIsMadeLater` is expected to fail.

## k-18: paid under version 1

**Cause.** Version 1 paid a request by a plain transfer, which left no mark. Our clients search the statement ([640](640-a-request-paid-under-version-1.md)), but the ledger paid a program that did not.

**Fix.** An unmarked request that was made before the move, or has no date, gets *cannot tell* unless its signer says that the statement was searched. That word is one bit of `made`, which both outboxes set. The request still leaves its mark, so two devices that race pay once. The test is `aRequestFromVersion1IsPaidOnlyOnTheWordThatTheStatementWasSearched`.

**Cost.** A program that searches and signs for itself must now set that bit, on a network that began in version 1.

**Still open.** A run's row can pay a request of version 1. The state is the same whatever reference that transfer had, but for the hash of its statement. So the only rule would refuse every row with a reference, for everybody and for good.

**k-33 is no bug.** *Request too old* says that the ledger cannot tell, and calls nothing paid.
