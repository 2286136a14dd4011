# No early shares

**The idea.** A receipt takes five steps: judge, vote, firm, decision, shares. A node could sign a block once its own event two rounds later is firm, and so save the fourth.

**What it would gain.** Simulated p50 / p99 in ms, with a prototype that is right only while nobody forks, on busy hosts with the library. Figures at 100 nodes are means of three seeds, and those at 300 are of one.

| | Peak, 100 | Peak, 300 | A third down, 100 | A third down, 300 |
|---|---|---|---|---|
| Without | 586 / 980 | 725 / 1,049 | 1,488 / 2,452 | 4,063 / 5,505 |
| Early shares alone | 515 / 928 | 627 / 983 | 1,338 / 1,922 | 3,146 / 4,162 |
| [Mended defences](v4-nobody-whom-a-round-needs.md), countersigning and a vote for all sources | | | | 1,761 / 2,245 |
| Those with early shares | | | | 1,622 / 2,343 |

**What it would cost.** A search of every election to distance 10, among 4 to 10 seats, found the rule sound at distance 2, and an attack as soon as distance 3 is allowed too. But three attacks were
shown on what surrounds it, each by a program:

- With countersigning, forks can make a losing block reach a majority, and so get two certificates at one height.
- A lying planner of a rescue can leave out the deciding events, and replace a certified block.
- Two blocks in a row can be certified while no log decides either, and a rescue then loses the second.

Each has a mend, but together they change the rescue, the shares and the ledger, which must be able to undo two blocks. A client could also hold a receipt before any node has decided, which is close to a vote message.

**The decision.** Not built. It gains a tenth of a second when all are healthy, and with 99 dead the other changes reach the same p99 without it.
