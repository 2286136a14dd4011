# clients2-5: A new mirror lacks closed accounts (open)

**Found by** a tester of the clients, on real nodes. A closed account keeps its balance. A co-op's mirror that ran while it closed has it, and one that is begun later does not. So two mirrors of one co-op give different sums.

**Cause.** A mirror finds accounts in the co-op's proved list, and closing takes an account off that list.

**Not mended yet.** The mirror could only find them by reading the card of every account in the federation. The ledger should keep a list of a co-op's closed accounts, which is a change for version 3.

**Test.** `MirrorTest.aNewMirrorHasTheClosedAccounts` is expected to fail.
