# clients2-5: A new mirror lacked closed accounts

**Found by** a tester of the clients, on real nodes. A closed account keeps its balance. A co-op's mirror that ran while it closed had it, and one that was begun later did not. So two mirrors of one co-op gave different sums.

**Cause.** A mirror found accounts in the co-op's proved list, and closing takes an account off that list.

**Fix.** Accounts are numbered without gaps, so the closed ones are those that no co-op lists. At each start `AccountSearch` reads all co-ops' lists, and then the card of each number that is on none. That also completes a database which an earlier release began. It runs beside the feed, and gives way to it.

**Not built.** A proved list of closed accounts in version 3 would be cheaper to read, but would lack those that closed before the vote.

**Cost.** By calculation, ten million accounts in 300 co-ops take some 12,000 reads of lists and as many of co-ops at each start, and one for each closed account in the federation. `--once` waits for them. It was not run at that size, nor with more accounts than the 262,144 of one part.

**Test.** `MirrorTest.aNewMirrorHasTheClosedAccounts` was the expected failure, and passes. The tester's script is lost.
