# known-3: an enemy that both reads tickets and delays honest witnesses keeps an election open. Open

Known from the project's own documents, by reading. It has now been run.

**How it shows.** `DrawTest.norCanOneThatReadsTheTickets`, which is expected to fail. A hundred honest nodes, and no liar. The enemy keeps two camps, sorts them anew after each coin, and before each draw keeps the
best tickets of one camp from the other, so that each copies a winner of its own. After sixty rounds and twelve draws the election is open. The order never changes, and the stall ends with the enemy's control.

**The cause.** A ticket can be read before the voters have fixed what they endorse.

**No fix was tried.** The known cure is a threshold coin, which needs a shared key for each roster, and so a distributed key generation at every change of roster, with its own faults and a change to rescues.
