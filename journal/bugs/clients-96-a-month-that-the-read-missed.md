# clients-96: a rent was granted for a paid month if the check's read had missed the payment

Found while mending clients-89, and listed then as a limit. A tester showed on real nodes that the read could be of any age. Twins: clients-50, clients-76, clients-78, clients-85, clients-89.

**How it showed.** From another folder a rent was set up, collected and cancelled. `mandate monthly` then checked the month on a node that had seen none of that, and granted it again. The page had the same gap.

**Cause.** Only clients held a month to be paid once its mandate had ended, and a read is always of the past. Five mends had each closed one way round that.

**Fix.** The ledger holds it. A collection leaves a mark of its name and recipient in the payer's record, and a grant that would be due at once is *not due* while this month has that mark. That binds other programs too.
The clients' check stays, since it says why, and spares a vote.

Rejected: signing with the number of the same read, which helps no officer, and no folder that has skipped a number. And an action before the check, to make the read fresh: the vote still takes time to arrive.

**Test.** `RepeatsTest.norThroughANodeThatHasNotSeenWhatAnotherFolderDid`; `AccessTest.aMonthStaysPaidWhenItsMandateEnds` and the next. `RandomAccessTest` now holds each name and recipient to one payment a month, and the model of `lab/outside` compares the marks.
The first three were seen to fail before the fix. The tester's script holds on four real nodes now, for the command and the page.

**Cost.** A format and a rule: `Collected` in `Account`, about 7 bytes once an account has paid a rent and at most 67, which no budget counts. `--from` can no longer pay a month a second time; that takes a plain payment, or another name.
After 16 monthly payments in one month, or if two marks agree, as one pair in 16 million does, a new one must begin with the next month.

**It also costs the way from earlier builds.** The rule changed within version 1, since no network has been founded. A tester started this build on the folders of an earlier one in which a rent had been collected: every node made another block than the certified one, set its ledger aside, and waited for good. A trial network must be founded anew.
