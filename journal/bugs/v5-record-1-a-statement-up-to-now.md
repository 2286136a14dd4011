# A statement "up to now" lacked payments of its own period

**Found by** a model that checked the record of real networks. One statement closed with 3,093 and the next opened with 3,096, and both proofs verified. About 2% of blocks in two storms had the time of the block before.

**Cause.** Such a period ended a millisecond after the block that was read. Block time never falls, but it need not rise.

**Fix.** If the account has no line of that block's time, the period ends at that time. Otherwise the client waits for a later block, and proves the period by that. So a payment that was just made is still shown.

**If block time stands still** for five seconds, the statement has all lines so far and is not `isFinal`, and the command says so. To leave that millisecond out would hide every payment for as long as time stands, which can be days.
To end a period at a position would need another format of proofs, and another column in every file.

**Saved proofs** still verify. One whose block is a millisecond short of the period's end shows all lines up to that block's position, and `commons verify` and the page now say that a later one may have been dated in its last millisecond.

**Cost.** In TypeScript one more request for each such statement. About a second if the account's last line is in the newest block. Searches use `Statement.asOf`, which does not wait.

**Tests.** `StatementTest.statementsUpToNowThatFollowEachOtherHaveEachLineOnce`, the test after it, and `old-statement.test.ts`.
