# clients-10: Rows after a move

**Found by** a model that tested the clients on real nodes. Bob offers a rent, 90 is held for him, he moves to another co-op, and returns it. The mirror kept the offer, and its trial balance had debits of 4,090 and credits of 4,000.

**Cause.** The list of tables to clear at a move lacked `rent_offers`. And the view asked of each line whether its counterparty was mirrored at that position, but the two lines of held credits have two positions.

**Fix.** The offers go at the move, and those that are left over go at the upgrade. The view counts every line into or out of escrow as from outside, and then takes what is held between mirrored accounts from that sum. It knows those lines by the
ledger's endings of their references. A member can type such an ending, but both lines of that payment then count as from outside, and cancel.

To define "other accounts" as the sum of all lines would be simpler, but would balance whatever line were missing, and so check nothing.

**Test.** `MirrorRowsTest.aMemberWhoMoves…` failed before.
