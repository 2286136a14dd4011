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

**Third fix.** The second emptied the filter after 400 days, so that no payroll was stopped for good. That paid the same terms again, and the model of debts excused it. A row's mark still went without a trace, which the model found at seed 3003712: a request that had been *already paid* was paid once that mark was gone.

Now nothing lapses, and rows' marks have a filter of their own. Only requests ask that one, so no payroll can stop itself. No state of a fixed size can tell every paid request from every new one, so the payer has the last word: a run whose name ends in `(checked)` pays what is in doubt, and so does a treasury's payment whose reference does. A member pays by a transfer. The word is in the name because officers approve that, and every client can already send it. A flag would have changed a run's encoding.

A tester then showed that a treasury's "No. 8 (checked)" passed the kept mark of "No. 8", and left none for it (attack6-3). It now asks and marks both names. `thatWordIsNoPartOfWhatItsMarkStandsFor` was seen to fail.

The model has lost both excuses. `theDoubtNeverEndsAndStopsNoOtherRow` replaces a test that asserted the second payment. It, the two tests after it, and the two of a row's mark were seen to fail.

**Cost.** Such an account holds up to 8 KiB that no quota counts. By calculation a filter refuses one unpaid request in 200,000 after 1,000 dropped marks, one in 200 after 3,000, and half after 10,000, for good. With room, an account keeps at least 87,000 marks before it drops one.

Version 2 kept no filter. If it dropped any of a payer's marks, each of that payer's runs with references needs the word, and so does each payment by its officers.

**No rule can stop a new link for terms that version 2 dropped.** One member paid "No. 0" and another "No. 40", on the same day, and version 2 dropped both marks. Each now gets a new link for "No. 0". Their records differ only in a hash of the statement, and nodes do not keep old blocks. So both get the same verdict. A refusal would end that member's links for good, and leave her with transfers, which nothing stops from repeating. The old link itself is *too old*. `aRequestThatVersion2HasDroppedIsNotPaidFromANewLink` is expected to fail.

## k-18: paid under version 1

**Cause.** Version 1 paid a request by a plain transfer, which left no mark. Our clients search the statement ([640](640-a-request-paid-under-version-1.md)), but the ledger paid a program that did not.

**Fix.** An unmarked request that was made before the move, or has no date, gets *cannot tell* unless its signer says that the statement was searched. That word is one bit of `made`, which both outboxes set. The request still leaves its mark, so two devices that race pay once. The test is `aRequestFromVersion1IsPaidOnlyOnTheWordThatTheStatementWasSearched`.

**Cost.** A program that searches and signs for itself must now set that bit, on a network that began in version 1.

**No fix is possible for a row.** Under version 1, one payer pays a link for 25 with the reference "Dues". Another sends 25 for "Dues" by hand, as she does each month. They sign the same bytes, so state, blocks and statements are equal. Each then puts those terms into a run. The first row is a repeat, and the second is due, but neither a node nor a client that reads all history can tell which it has. As after any transfer, the row is paid. `aRowDoesNotRepeatWhatVersion1SignedForARequest` is expected to fail.

**k-33 is no bug.** *Request too old* says that the ledger cannot tell, and calls nothing paid.

**Since [version 4](../decisions/v4-one-book-of-debts.md),** no mark is dropped any more, and a request that version 2 may have dropped gets *cannot tell* under any date. A link that is made later is a new debt. For the row after version 1, [the libraries now ask](v4-a-row-after-version-1.md).
