# 032. What "refused" may mean

**The problem.** A member who is told "no" will try again with a new action. If the first one was in fact on its way, they pay twice.
This was settled by argument and by tests, not by measurement.

**At the node.** "Refused" means that this node did not take this copy. Once the core has an action, its clients get only a receipt, a
proof that it can never be applied, or "outcome unknown". A key that is rotated away meanwhile gives "unknown", not "wrong key": it could be
rotated back. After 30 s the desk forgets an action and tells the core to stop sending it, so memory stays bounded through a stall.

**At the client.** Options for an unproved refusal:

1. Believe it. But a liar says "overloaded" and has the action ordered anyway.
2. Never believe it. Then a mistaken key takes the whole timeout to report.
3. Believe a lasting refusal from more than two thirds of the client's nodes, if no attempt is open or in doubt. Chosen. At the
   deadline, anything short of that is "unknown", unless no node was reached at all.

A client that is given only one node has only that node's word.

**Two traps.** "Already used" comes with a proof, and is still not the last word: the node may be keeping the receipt back, so others are
asked. And the next free number comes from a read, which a liar can make old for a client that has seen nothing yet. Ed25519 is
deterministic, so this month's rent, signed with last month's number, would be last month's bytes, and last month's receipt would
verify. So `Member` gives every action an expiry, which makes its bytes new. Numbers taken from the clock would do that too, but each would
leave a range of its own in the account for ever.

The command writes an action to disk before it sends it. When the outcome is unknown it names that file, to be sent again.
