# clients-58: the JSON API showed a replaced key, and ignored a statement's `min_position`

Found by a tester, by reading.

**How it showed.** After a recovery's delay, `/v1/accounts/N` still named the lost key. `/v1/accounts/N/statement?min_position=P` without a `chain` answered with whatever that node had, so it could go backward.

**Cause.** An account's record is not written anew when the delay passes. A request for lines names a chain and no position.

**Fix.** The JSON shows the account as of its block's time. A statement without a chain refuses `min_position`, and says to read the account with it first: a node waits for the position of that answer's chain.

**Test.** `MembersTest` (the recovery) and `HttpTest.badRequestsGetProblems`. Both failed before the fix, and are the first cases.

**Cost.** A request that was answered with 200 now gets 400.
