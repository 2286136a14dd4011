# door-9: a member could have any number of actions carried, charged to nobody

Found by a review.

**How it showed.** Posts that expired on the way, or shared one number, were all taken: 25 MB in the test, and 177 MB on real nodes in 30 s.

**Cause.** The door judged only by certified usage, which such actions never raise.

**Fix.** Each node keeps a debt for each account (`Debts`): the bytes that wait there, and those that came to nothing, which fade at 4 MiB an hour. Above 4 MiB it says `too-many`, but for one short action of each key in five seconds, so that a thief cannot silence the owner. What times out in a stall is no debt. The first form of the fix allowed twice as much, and excused actions of any length; a tester found that the first case then still failed, narrowly.

**Test.** `FreeActionsTest`.

**Cost.** One account can have at most 4 MiB waiting at one node. The limit is each node's own, so a member who goes round all 300 has 300 times as much.
