# rescue-2: a lying planner chose which roster had to endorse

Found by a tester, in the fix of [operate-2](operate-2-a-lying-planner.md).

**How it showed.** The plan left out a change of roster. A seat that had joined was not waited for, or a retired key endorsed for its seat, and all of some 220 receipts were contradicted.

**The cause.** `endorse` and `sign` took the roster from the plan alone.

**The fix** has two parts.

1. Both refuse a plan for an earlier epoch than the node's own ledger, or any offer in the folder, proves. That was not enough. If the honest nodes of the old roster went down before the change, or have lost their disks, and the liar hides the others' offers, 206 of 206 receipts were still contradicted.
2. No check of files can help there: those nodes hold and see exactly what they would if there had been no change, and then they must sign. So the fact comes the way the plan's hash does. `offer` prints the epoch that its ledger has reached, each operator tells the others, and `endorse` requires the highest as `--epoch`.
   A ledger is synced when an epoch ends, so an honest signer of a receipt tells of that receipt's epoch or a later one. The number is enough, since each roster is certified by the one before.

A liar who tells of too high an epoch only holds the rescue up, until it is asked for its offer from its own hand, which proves an epoch. One that gives none counts as gone. (The manual first asked for a plan instead, which a tester showed to be no way out.) Operators who all give too low a number, against what they were told, have only the first part.

**The tests.** `RescuePlansTest.aPlanThatKeepsBackAChangeOfRosterIsNotEndorsed` and `norIfOnlyAnOperatorsWordTellsOfTheChange`. Each fails without its part.

**The first case again,** on real processes. With the first part alone, the retired key's plan was refused where the stale node knew of the change. With both, and a stale node that did not, no honest node endorsed: neither with the retired key nor with the seat that had joined.
An honest plan then kept all receipts, 213 and 216, on the two nodes that were asked.

**The cost.** Every node reads the rosters in every offer. Each operator tells the others one number, and `endorse` has one more required option.
