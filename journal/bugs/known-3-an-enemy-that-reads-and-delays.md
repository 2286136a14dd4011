# known-3: an enemy that both reads tickets and delays honest witnesses keeps an election open. Open

Known from the project's own documents, by reading. It has now been run.

**How it shows.** `ReadingEnemyTest.norCanOneThatReadsThem`, which is expected to fail. A hundred honest nodes, and no liar. The enemy keeps two camps. In a draw's first round it lets only their holders see the
best tickets, and in the second it shows those holders to their own camp alone. After sixty rounds the election is open. The order never changes, and the stall ends with the enemy's control.

**The cause.** A ticket can be read before the voters have fixed their sources.

**The attempt.** Under the two-step rule, a throwaway build drew among the witnesses that a voter strongly sees, and not all that it endorses, since voters have most of those in common. The test then passed, under ten seeds, at the first draw.
But an enemy that lets a bare supermajority endorse the best ticket, and keeps four of those events from the other camp, again held all ten open for sixty rounds. It was not kept. Whoever makes the test pass should try that enemy too.

**Why no such rule will do.** A voter can wait for only a supermajority, since the rest may be dead. So an enemy with the links chooses a third of what each voter sees, and if it can read which value would win, it shows that to half of them.
A ticket that is committed to first, and opened later, has its opening delayed in the same way. Waiting longer beats an enemy whose delays are bounded, and the [slowdown](../../docs/ORDER.md#memory-while-an-election-is-open) already waits ever longer.

**What a fix needs.** A value that any supermajority can compute alike, and no third can compute before: a threshold coin. The block keys will not do, since their sum depends on who signs. That means:

- a key that is shared among each roster, made without a dealer and in spite of liars, at the founding, at every change of roster, and after every rescue. We would have to write that protocol, as the libraries that we use have none;
- a way to get its share back for a node that has lost its disk;
- shares in place of tickets, and a draw that is read a round later, which changes `Election` and step 4 of its argument;
- the key in each roster, and so in all that verifies one.

The requirements do not rule that out. It was not begun.

**What is shown, and what is not (k-47).** The stall is shown only in the ordering rule, run in lock step. The same enemy fails if it has to guess the tickets (`oneThatGuessesTheTicketsCannotKeepAnElectionOpen`).
Links are encrypted, so a real one needs a seat or a node's memory to read them, besides control of the delays between honest nodes. Safety reads no ticket, and `EveryElectionTest` covers that. Nobody has run this enemy against real nodes or in the simulator, and the threshold coin has not been tried.
