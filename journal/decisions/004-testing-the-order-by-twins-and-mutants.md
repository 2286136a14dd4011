# Testing the order by twins and mutants

**Problem.** Nodes that run the same wrong rule agree with each other, until a liar finds the flaw. And the paper can
be the judge only of graphs without forks.

**Choice.** Three second opinions, and planted bugs to test them.

| Opinion | Compared on |
|---|---|
| `Paper`, a literal version of the paper | 20,000 random graphs (2,000 in `./commons test`): 106,319 rounds, 2,112 coin flips |
| Hiero's answers | its two graphs |
| `Twin`, our rule with maps and recursion | every admission, draft and round of hostile networks; 400 seeds in `./commons test`, more in `.ci/run` |

None found a difference. `lab/mutants/run` plants eight bugs: endorsements not sticky, a quorum of half, round claims
trusted, deciding on a plain majority, ordering by what is held, the coin from the signature, resuming without
elections, and sharing views made at the floor. All are caught. All but the coin are also caught by the sweep that has
no twin, where only a disagreement, a broken invariant or a stall fails.

**What random graphs did not reach.**

- Ten voting rounds. The sweeps use a coin period of 3 or 4. `CoinRoundTest` has a schedule, made by hand, that keeps a
  vote split for as long as there is no coin.
- A round without judges: none in 28,920 rounds. One round in 29,035 had fewer than a supermajority. The sweep at first
  demanded such rounds, and failed for lack of them. Both cases are now tested by giving `Ordering` its judges directly.
- The first sweep of 65 and 66 creators ordered two rounds, and after a small change none. Every network now runs until
  it has ordered three, and fails if it is stuck.
