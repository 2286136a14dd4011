# operate-2: In the month of the move, an unpaid rent was called paid

**Found by** a tester of the operators' tools, on real nodes. A rent was collected under version 1, and cancelled after the move. A payment of another rent, to another landlord, then got a receipt with *already paid*.

**Cause.** Version 1 marked a name as it was spelt. A mark that no mandate explained was taken to match every rent, and that guess became a verdict.

**Fix,** from version 3. Whenever an account's mandates are written, its old marks are first replaced by exact ones. A mark that is left over matches only its own spelling and recipient. It can still hide another spelling, so a new mandate for that one month gets *cannot tell*. Nothing is called paid on a guess.

**Tests.** `CollectedTest.aMarkOfVersion1NeverCallsAnotherRentPaid`, and `OwedOrPaidTest.oneRentSaysNothingOfAnother` for the two like guesses, which fails under version 2's rules.

The tester's script still shows the bug, since it leaves the network in version 2, whose rules cannot change. It was ported: it votes for version 3 after the move, and pays the rent that has begun, because the other is now refused as in [user-1](bug-user-1-a-first-rent-paid-ahead.md). That script and its control pass.

**The command made the same guess.** A later run of the control failed: the [check for a renamed rent](bug-k-20-rent-under-another-name.md) took any mark of version 1 or 2 for an ended rent to this payee, and said so. Such a mark now counts only if no mandate explains it, and the month's statement shows a payment to that payee. A rent that version 2 wholly forgave so gets no warning. The first case of `CollectedTest` tests it.
